/**
 * Copies committed batches between replicas by partition, for one that is far behind ({@code CatchUp}) or has damaged
 * data ({@code ReplicaRepair}). {@code RangePuller} asks, and {@code CopySource} answers.
 *
 * <p>It may use {@code replica}, {@code retention}, {@code link}, {@code scheduling} and {@code status}. It belongs
 * to the engine thread, and reads the disk only on the maintenance thread.
 */
package quire.broker.catchup;
