/**
 * What a leader measures of its partitions, so that the controller can decide which should move. Start at
 * {@code JournalLoadMeter}.
 *
 * <p>Only partitions that are being written cost anything here, and those that wait in a hot journal to go home.
 * Called only on the engine thread.
 */
package quire.broker.load;
