package quire.feature.usage;

import quire.model.entry.BatchBytes;

/** What hourly bills need of the node, since the core has no wall clock and no codec for messages. */
public interface UsageHost {
    long wallMillis();

    /** A batch of one message. Called beside the engine thread. */
    BatchBytes batchOf(byte[] value, long timestamp);

    /** Asks for the {@link UsageArchive}'s topic, without waiting. It is called again until the topic exists. */
    void createArchive();
}
