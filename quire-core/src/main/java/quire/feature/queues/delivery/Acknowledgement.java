package quire.feature.queues.delivery;

/** What a worker says of the messages between two offsets. The end is exclusive. */
public record Acknowledgement(long from, long to, Acknowledgement.Type type) {
    public enum Type {
        /** The offsets hold no message. */
        GAP,
        ACCEPT,
        RELEASE,
        REJECT,
        RENEW
    }

    /** Whether the messages are never to be delivered again. */
    public boolean isFinal() {
        return type != Type.RELEASE && type != Type.RENEW;
    }
}
