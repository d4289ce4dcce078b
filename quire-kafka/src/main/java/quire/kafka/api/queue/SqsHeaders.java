package quire.kafka.api.queue;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import quire.kafka.batch.RecordFields;
import quire.kafka.batch.StoredRecords;
import quire.model.metadata.Topic;

/** The headers that give an SQS message its id and its time of sending. A Kafka producer's record may lack them, and then its place implies them. */
public final class SqsHeaders {
    public static final String ID = "sqs.id";
    public static final String SENT = "sqs.sent";

    private SqsHeaders() {}

    public static String impliedId(Topic topic, long offset) {
        return new UUID(topic.id().getMostSignificantBits(), offset).toString();
    }

    public static long impliedSentMillis(long timestamp) {
        return Math.max(0, timestamp);
    }

    /** Those that the present record lacks, and that a copy in another place needs. */
    static List<Map.Entry<String, String>> impliedFor(StoredRecords message, Topic topic) {
        List<Map.Entry<String, String>> lacking = new ArrayList<>(List.of(
                Map.entry(ID, impliedId(topic, message.offset())),
                Map.entry(SENT, Long.toString(impliedSentMillis(message.timestamp())))));
        try {
            RecordFields fields = message.fields();
            fields.nextField();
            fields.nextField();
            for (int left = fields.headerCount(); left > 0 && !lacking.isEmpty(); left--) {
                int length = fields.nextField();
                String name = length <= SENT.length() ? new String(fields.readNBytes(length), US_ASCII) : "";
                if (fields.nextField() > 0) {
                    lacking.removeIf(header -> header.getKey().equals(name));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return lacking;
    }
}
