package quire.kafka.api.queue;

/** The headers that say where a dead letter came from. They have Kafka's names, and their values are text. */
public final class DeadLetterHeaders {
    public static final String PREFIX = "__dlq.errors.";
    public static final String TOPIC = PREFIX + "topic";
    public static final String PARTITION = PREFIX + "partition";
    public static final String OFFSET = PREFIX + "offset";
    public static final String GROUP = PREFIX + "group";
    public static final String DELIVERY_COUNT = PREFIX + "delivery.count";
    public static final String MESSAGE = PREFIX + "message";

    /** Not in Kafka. A letter has it if its names are short, but its group's begins as a full one does. */
    public static final String TENANT = PREFIX + "tenant";

    /** Not in Kafka. A letter has it if its message's transaction was aborted. */
    public static final String ABORTED = PREFIX + "aborted";

    private DeadLetterHeaders() {}
}
