/**
 * Serves consumers from a journal that this node leads ({@code LeaderView}, {@code PartitionReads}), and shares the reader threads between
 * those who need the disk ({@code BacklogReads}).
 *
 * <p>It may use {@code history}, {@code replica}, {@code retention} and {@code scheduling}. Any thread may call it. It reads only
 * committed state, touches the disk only on the reader threads, and goes to the engine thread to confirm or append.
 */
package quire.broker.read;
