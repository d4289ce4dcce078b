/**
 * Finds a batch's address by its replica and partition, and its offset, time, size or epoch. The newest entries are
 * in each replica's {@link quire.storage.index.Memtable}, and the rest in the {@link quire.storage.index.RunIndex}
 * on disk.
 *
 * <p>Uses {@code disk} and {@code runtime}. It never opens a data file, and is told which entries are still live.
 * Any thread may read it. The engine thread changes the memtables, and the background thread the runs.
 */
package quire.storage.index;
