/**
 * Keeps a node's journal replicas on disk: one physical log for them all, the partition index, checkpoints, splitting.
 *
 * <p>Depends on {@code quire.model} and {@code quire.partition}. It reaches the disk, the clock and threads only through
 * what it is handed, so the simulator runs it unchanged. It times its flushes and its opening itself, but only to
 * report them.
 *
 * <p>Start at {@code Store} and {@code Replica}, and then {@code LogStore}. docs/storage.md tells how the parts fit.
 *
 * <pre>
 * writing      StoredReplica, JournalTail, LogWriter, LogCache, LogFlusher
 * reading      PartitionReader, Memtable, RunIndex, RecordReader
 * restarting   Checkpointer, DiskRecovery, Replay
 * background   Housekeeper: Reclaimer and Split for space; Erasure for deleted topics;
 *              Scrubber, IndexRebuild and HoleAudit for damage
 * </pre>
 */
package quire.storage;
