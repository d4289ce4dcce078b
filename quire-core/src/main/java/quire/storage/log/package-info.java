/**
 * The data files and their records: the one log that all replicas share, its cache, the sorted files, each file's
 * table of contents, and the files that have been retired.
 *
 * <p>Uses {@code index}, {@code disk} and {@code runtime}, and knows nothing of a replica's state. Start at {@link
 * quire.storage.log.LogWriter}, which the engine thread appends to, and {@link quire.storage.log.LogFlusher}, which
 * has a thread of its own.
 */
package quire.storage.log;
