package quire.feature.queues.delivery;

/**
 * The offsets that a queue can read just now. Those before it are in a bucket that may not answer. Those after it are yet to be written, or
 * lie behind an open transaction.
 */
public record Window(long from, long to) {
    boolean contains(long offset) {
        return from <= offset && offset < to;
    }
}
