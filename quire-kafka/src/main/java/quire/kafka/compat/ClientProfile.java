package quire.kafka.compat;

import java.time.Duration;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import quire.kafka.compat.ClientSoftware.Name;
import quire.kafka.net.InFlightRequest;
import quire.model.entry.BatchBytes;

/** What is known of how a kind of producer departs from the protocol, or from Java's client. */
public enum ClientProfile {
    JAVA,
    LIBRDKAFKA,
    /** It writes as librdkafka does, under another name. */
    RENAMED_LIBRDKAFKA,
    KAFKAJS,
    SARAMA,
    BENCH,
    OTHER;

    private static final int KAFKAJS_PRODUCE_VERSION = 7;
    private static final int SARAMA_TIMEOUT_MILLIS = 10_000;
    private static final int LAST_INIT_OF_OLD_SARAMA = 1;

    private static final long KAFKAJS_ORIGINAL_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long KAFKAJS_GAP_NANOS = Duration.ofMinutes(2).toNanos();

    /**
     * kafkajs doesn't name itself, so it is told by its versions, and by its batch as it was sent: Java puts -1 as the
     * leader epoch, and some others as the largest timestamp. It greets only one node, and its client id is the application's.
     * An older Sarama at its default version sends the same, and never greets, so it is told by its producer epoch. Outside transactions kafkajs's is always 0.
     * Sarama's is {@linkplain #firstEpoch higher}, or -1 without idempotence.
     */
    public static ClientProfile ofProducer(InFlightRequest request, int timeoutMillis, BatchBytes batch) {
        ClientSoftware software = request.software();
        if (software.name == Name.LIBRDKAFKA) {
            return LIBRDKAFKA;
        }
        if (software.name == Name.JAVA) {
            return JAVA;
        }
        String clientId = request.header().clientId();
        if (software.isBench(clientId)) {
            return BENCH;
        }
        boolean hasNoLeaderEpoch = batch.length() >= BatchBytes.HEADER_BYTES && batch.leaderEpoch() == 0;
        if (hasNoLeaderEpoch && software.writesLikeLibrdkafka(request.version())) {
            return RENAMED_LIBRDKAFKA;
        }
        if (software.isSarama(clientId)
                || (!software.hasGreeted() && hasNoLeaderEpoch && hasSaramasEpoch(batch, timeoutMillis))) {
            return SARAMA;
        }
        boolean isKafkajs = request.version() == KAFKAJS_PRODUCE_VERSION
                && software.mayBeKafkajs()
                && hasNoLeaderEpoch
                && (batch.producerEpoch() <= 0 || batch.isTransactional())
                && (batch.maxTimestamp() >= 0 || batch.baseTimestamp() < 0);
        // A coordinator chooses a transaction's epoch, so only the defaults are left to tell the two apart.
        boolean mayBeSarama = isKafkajs
                && batch.isTransactional()
                && !software.hasGreeted()
                && timeoutMillis == SARAMA_TIMEOUT_MILLIS
                && !clientId.equals("kafkajs");
        return isKafkajs && !mayBeSarama ? KAFKAJS : OTHER;
    }

    /** Other old clients put -1 too, and like kafkajs they retry each batch alone. */
    private static boolean hasSaramasEpoch(BatchBytes batch, int timeoutMillis) {
        return batch.producerEpoch() < 0
                ? timeoutMillis == SARAMA_TIMEOUT_MILLIS
                : batch.producerEpoch() > 0 && !batch.isTransactional();
    }

    /**
     * For a producer without transactions. kafkajs keeps the epoch that it is given, and names a timeout when it asks, which Sarama
     * doesn't. So an old Sarama is given one that kafkajs never has, and every node then knows it by its batches.
     */
    public static short firstEpoch(ClientSoftware software, InitProducerIdRequestData request, short version) {
        boolean mayBeOldSarama = version <= LAST_INIT_OF_OLD_SARAMA || !software.hasGreeted();
        return (short) (mayBeOldSarama && request.transactionTimeoutMs() == 0 ? 1 : 0);
    }

    /** Only Java's client and librdkafka are known to keep a batch's timestamps for its retries. */
    public boolean mayRestamp() {
        return this != JAVA && this != LIBRDKAFKA;
    }

    /**
     * For how long other messages under its latest batch's sequence are refused. kafkajs retries that batch after 0.3 s by
     * default, and is through five retries of the others after 9 s.
     */
    public long originalPatienceNanos() {
        return this == KAFKAJS ? KAFKAJS_ORIGINAL_NANOS : 0;
    }

    /** If one partition of a request is refused, kafkajs takes back the sequences of all, and may give them to other messages. */
    public boolean reusesSequences() {
        return this == KAFKAJS;
    }

    /**
     * For how long a gap in its sequences may still be filled after it has gone back. kafkajs goes back to a batch though
     * an earlier one waits at another node, until that times out: after 30 s by default.
     */
    public long gapNanos() {
        return this == KAFKAJS ? KAFKAJS_GAP_NANOS : 0;
    }

    /** Whether a change of leader may harm it even with idempotence. That is so for all but those that {@link ClientSoftware#followsMoves}. */
    public boolean isFragile() {
        return this != JAVA && this != LIBRDKAFKA && this != BENCH;
    }

    /**
     * Whether it must be told at once that a batch is out of order. Sarama raises its epoch whenever it gives up on a message, and then
     * sends those that wait with their old sequences. While it retried them, more would be numbered and spoilt, for ever.
     */
    public boolean sendsStaleSequences() {
        return this == SARAMA;
    }

    /** Without idempotence, these go on sending newer batches while a refused one waits for its retry. */
    public boolean retriesEachBatchAlone() {
        return this == JAVA || this == KAFKAJS;
    }

    /** Whether a retry without idempotence has the very messages and timestamps of the batch, by which it can be known. */
    public boolean retriesSameBatch() {
        return this == JAVA;
    }

    /** Whether Nagle's algorithm may keep a small request in its kernel. Java's client always turns that off. */
    public boolean mayHoldBackSmallWrites() {
        return this != JAVA;
    }

    /** After a refusal, librdkafka pauses the partition, and then goes on from its oldest message. */
    public boolean rewindsAfterRefusal() {
        return isLikeLibrdkafka();
    }

    /**
     * Whether closing its connection after a refusal may keep its messages in order. kafkajs retries each {@code send} on
     * a timer of its own, so a close would only use up its retries.
     *
     * @param overlaps whether it has been seen to send without waiting for an answer
     */
    public boolean regainsOrderOnNewConnection(boolean overlaps) {
        return isLikeLibrdkafka() || (this != KAFKAJS && overlaps);
    }

    /** For a batch whose offset is unknown. librdkafka counts up even from -1, and would report other messages' offsets. */
    public long unknownOffset() {
        return isLikeLibrdkafka() ? Integer.MIN_VALUE : -1;
    }

    private boolean isLikeLibrdkafka() {
        return this == LIBRDKAFKA || this == RENAMED_LIBRDKAFKA;
    }
}
