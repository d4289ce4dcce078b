package quire.kafka.batch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Topic;

/**
 * What a topic's settings ask of the batches that are written to it.
 *
 * @param codec null if each keeps its producer's
 */
public record BatchRules(
        int maxBytes,
        @Nullable CompressionType codec,
        boolean hasAppendTime,
        long maxBeforeMillis,
        long maxAfterMillis,
        boolean needsKeys) {
    /** As in Kafka, since one timestamp far ahead would be the answer to every later search by time. */
    public static final BatchRules DEFAULT = new BatchRules(
            BatchBytes.USUAL_MAX_BYTES,
            null,
            false,
            Long.MAX_VALUE,
            Duration.ofHours(1).toMillis(),
            false);

    public static BatchRules of(Topic topic) {
        Map<String, String> settings = topic.settings();
        if (settings.isEmpty()) {
            return DEFAULT;
        }
        String codec = settings.get(TopicConfig.COMPRESSION_TYPE_CONFIG);
        return new BatchRules(
                topic.batchLimit(),
                codec == null ? null : codecNamed(codec),
                TimestampType.LOG_APPEND_TIME.name.equals(settings.get(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG)),
                number(settings, TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG, DEFAULT.maxBeforeMillis),
                number(settings, TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG, DEFAULT.maxAfterMillis),
                topic.cleanup().compacts());
    }

    private static @Nullable CompressionType codecNamed(String name) {
        return switch (name) {
            case "producer" -> null;
            case "uncompressed" -> CompressionType.NONE;
            default -> CompressionType.forName(name);
        };
    }

    private static long number(Map<String, String> settings, String name, long byDefault) {
        String value = settings.get(name);
        return value == null ? byDefault : Long.parseLong(value);
    }

    /** Null if the batch may be written. */
    public @Nullable ApiException objectionTo(int bytes, BatchValidator.Contents contents, long nowMillis) {
        if (bytes > maxBytes) {
            return new RecordTooLargeException(
                    "The batch has %d bytes, and the topic's max.message.bytes is %d.".formatted(bytes, maxBytes));
        }
        // As in Kafka, a record that lacks its key is refused for that, whatever its time.
        long earliest = needsKeys ? contents.earliestKeyed() : contents.earliest();
        long latest = needsKeys ? contents.latestKeyed() : contents.latest();
        if (objectionToTimes(earliest, latest, nowMillis) instanceof ApiException objection) {
            return objection;
        }
        return needsKeys && !contents.allHaveKeys() ? missingKey() : null;
    }

    /** Whether {@link #objectionTo} objected to some of the batch's messages, and not to the batch as a whole. */
    public static boolean concernsMessages(ApiException objection) {
        return objection instanceof InvalidRecordException || objection instanceof InvalidTimestampException;
    }

    /**
     * Names the first messages that break the rules, so that a client needn't report the others as invalid too.
     *
     * @param batch has passed {@link BatchValidator}
     */
    public List<BatchIndexAndErrorMessage> offenders(byte[] batch, long nowMillis, int most, Inflation inflation) {
        List<BatchIndexAndErrorMessage> offenders = new ArrayList<>();
        try (var records = new RecordScanner(batch, inflation)) {
            while (offenders.size() < most && records.next()) {
                if (objectionTo(records, nowMillis) instanceof ApiException objection) {
                    offenders.add(new BatchIndexAndErrorMessage()
                            .setBatchIndex((int) records.offsetDelta())
                            .setBatchIndexErrorMessage(objection.getMessage()));
                }
            }
        }
        return offenders;
    }

    private @Nullable ApiException objectionTo(RecordScanner record, long nowMillis) {
        if (needsKeys && !record.hasKey()) {
            return missingKey();
        }
        return record.timestamp() == RecordBatch.NO_TIMESTAMP
                ? null
                : objectionToTimes(record.timestamp(), record.timestamp(), nowMillis);
    }

    private static ApiException missingKey() {
        return new InvalidRecordException("The topic is compacted, so every message needs a key.");
    }

    private @Nullable ApiException objectionToTimes(long earliest, long latest, long nowMillis) {
        if (hasAppendTime || earliest > latest) {
            return null;
        }
        if (latest > nowMillis && latest - nowMillis > maxAfterMillis) {
            return outOfRange(latest, "ahead of", nowMillis, TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG);
        }
        if (maxBeforeMillis != Long.MAX_VALUE && earliest < nowMillis - maxBeforeMillis) {
            return outOfRange(earliest, "behind", nowMillis, TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG);
        }
        return null;
    }

    private static ApiException outOfRange(long timestamp, String side, long nowMillis, String setting) {
        return new InvalidTimestampException(
                "The timestamp %d is further %s the broker's time, %d ms, than the topic's %s allows."
                        .formatted(timestamp, side, nowMillis, setting));
    }
}
