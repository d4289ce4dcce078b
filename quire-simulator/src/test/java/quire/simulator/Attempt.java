package quire.simulator;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import quire.broker.AppendResult;
import quire.model.Outcome;
import quire.model.RetryStyle;
import quire.model.entry.BatchBytes;

/** One try at appending one batch. The batch carries the attempt's number, so the log shows which try it came from. */
public final class Attempt {
    static final int TEXT_AT = BatchBytes.HEADER_BYTES + Integer.BYTES;

    /** What a producer wants appended. Its retries all have the same content. */
    public record Content(
            String text,
            int records,
            long producerId,
            int sequence,
            int producerEpoch,
            @Nullable SimulatedTransaction transaction) {
        public Content(String text, int records, long producerId, int sequence, int producerEpoch) {
            this(text, records, producerId, sequence, producerEpoch, null);
        }

        public Content(String text, int records, long producerId, int sequence) {
            this(text, records, producerId, sequence, 0);
        }

        /** Every other producer is one whose batches of several messages the front end would digest. */
        long fingerprint() {
            return records > 1 && producerId % 2 == 1 ? fingerprintOf(text) : RetryStyle.NO_FINGERPRINT;
        }

        static long fingerprintOf(String text) {
            return (long) text.hashCode() << 32 | 1;
        }

        public static Content plain(String text) {
            return new Content(text, 1, -1, -1);
        }

        public static Content idempotent(String text, long producerId, int sequence) {
            return new Content(text, 1, producerId, sequence);
        }
    }

    final int number;
    final SimulatedPartition partition;
    final Content content;
    final NodeProcess via;
    final long sentAt;

    /** Java and librdkafka keep a batch's first timestamp for its retries. */
    final long stampedAt;

    /** The one to which its node had the partition routed. */
    final int piece;

    /** Its first message's. It is left out where a client would change it, since the checksum here doesn't cover it. */
    long baseTimestamp;

    /** Whether it goes through a front end, which takes only {@link KafkaBatches}. */
    boolean isOverTheWire;

    /** Whether an SQS client sent it. */
    boolean isSqsSend;

    /** Whether its SQS client was told that it isn't stored. */
    boolean isRefused;

    /** Whether its node may give it a producer id. */
    boolean isNumberedByItsNode;

    /** Is run if it is committed with a producer id that its node gave it. */
    Runnable onNumberedCommit = () -> {};

    boolean committed;

    @Nullable
    AppendResult result;

    long answeredAt;

    Attempt(int number, SimulatedPartition partition, Content content, NodeProcess via, long sentAt, long stampedAt) {
        this.number = number;
        this.partition = partition;
        this.content = content;
        this.via = via;
        this.sentAt = sentAt;
        this.stampedAt = stampedAt;
        this.piece = partition.routeAt(via.node).piece();
    }

    /** A header as {@link BatchBytes} draws it, the attempt's number and the text. Its checksum is of the text alone, so retries are copies. */
    byte[] toBatch() {
        if (isOverTheWire) {
            return KafkaBatches.of(this);
        }
        byte[] text = content.text().getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(TEXT_AT + text.length)
                .putInt(8, TEXT_AT + text.length - 12)
                .put(16, (byte) 2)
                .putInt(17, content.text().hashCode())
                .put(22, (byte) (content.transaction() == null ? 0 : 0x10))
                .putInt(23, content.records() - 1)
                .putLong(27, baseTimestamp)
                .putLong(35, stampedAt / World.MILLI)
                .putLong(43, content.producerId())
                .putShort(51, (short) content.producerEpoch())
                .putInt(53, content.sequence())
                .putInt(57, content.records())
                .putInt(BatchBytes.HEADER_BYTES, number)
                .put(TEXT_AT, text)
                .array();
    }

    /** Whether a stored batch differs from it only in what nodes stamp on it. */
    boolean isCopiedIn(byte[] bytes) {
        byte[] sent = toBatch();
        var stored = new BatchBytes(bytes);
        if (isNumberedByItsNode && stored.producerId() >= 0) {
            new BatchBytes(sent).beginProducerEpoch(stored.producerId(), stored.producerEpoch());
        }
        return Arrays.equals(sent, 16, sent.length, bytes, 16, bytes.length);
    }

    static int numberIn(byte[] batch) {
        return KafkaBatches.numberAndTextIn(batch).getInt();
    }

    static String textIn(byte[] batch) {
        if (new BatchBytes(batch).isMarker()) {
            return "";
        }
        ByteBuffer both = KafkaBatches.numberAndTextIn(batch);
        return Utils.utf8(both, Integer.BYTES, both.remaining() - Integer.BYTES);
    }

    public String text() {
        return content.text();
    }

    public boolean isAnswered() {
        return result != null;
    }

    public boolean wasAcknowledged() {
        return result != null && result.outcome() == Outcome.OK;
    }

    OptionalLong acknowledgedOffset() {
        return wasAcknowledged() ? OptionalLong.of(requireNonNull(result).baseOffset()) : OptionalLong.empty();
    }

    /** Whether the answer promised that nothing was appended. */
    boolean wasRefusedForGood() {
        return isRefused
                || (result != null
                        && switch (result.outcome()) {
                            case OK, ALREADY_STORED, NOT_LEADER, TIMED_OUT -> false;
                            default -> true;
                        });
    }

    /** Runs the cluster until there is an answer. */
    public Outcome awaitOutcome() {
        partition.cluster.runUntil(this::isAnswered, ofSeconds(5));
        return requireNonNull(result).outcome();
    }

    /** Returns the batch's offset. */
    public long awaitAcknowledged() {
        if (awaitOutcome() != Outcome.OK) {
            throw partition.cluster.world.violation("%s was answered with %s", this, result);
        }
        return requireNonNull(result).baseOffset();
    }

    /** How much its leader read in search of its original. */
    /** Where the answer said that the partition starts. */
    public long toldStartOffset() {
        return requireNonNull(result).startOffset();
    }

    public long searchedBytes() {
        awaitOutcome();
        return requireNonNull(result).searchedBytes();
    }

    /** From sending to the answer. */
    public Duration latency() {
        awaitOutcome();
        return Duration.ofNanos(1000 * (answeredAt - sentAt));
    }

    @Override
    public String toString() {
        String sender = content.producerId() < 0
                ? ""
                : " (producer %d, sequence %d)".formatted(content.producerId(), content.sequence());
        return "attempt " + number + sender + " to " + partition + " via " + via.node;
    }
}
