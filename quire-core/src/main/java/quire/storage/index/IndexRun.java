package quire.storage.index;

/**
 * An immutable file of sorted index entries: a tree of {@link IndexBlock}s, children before their parents, and lastly
 * the root's length in four bytes. Nothing of it need be held in memory.
 */
public record IndexRun(String name, long length) {}
