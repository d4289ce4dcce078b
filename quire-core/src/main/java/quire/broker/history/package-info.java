/**
 * Reads a partition's earlier pieces, which stay in the journals where they were written. Start at {@code HistoryReader}.
 *
 * <p>On the partition's leader, {@code PieceClient} gets each query answered by one of the piece's replicas, and {@code
 * ReadAhead} keeps a consumer of a backlog from waiting for each round trip. On those replicas, {@code PieceServer}
 * answers from memory or from the disk.
 *
 * <p>It may use {@code scheduling}. Its classes belong to the engine thread, unless they say otherwise.
 */
package quire.broker.history;
