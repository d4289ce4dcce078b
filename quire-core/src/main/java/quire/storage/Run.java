package quire.storage;

/**
 * An immutable file of sorted index entries: a tree of {@link IndexBlock}s, children before their parents, and lastly
 * the root's length in four bytes. Nothing of it need be held in memory.
 */
record Run(String name, long length) {}
