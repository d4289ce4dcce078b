package quire.sqs;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static quire.kafka.api.queue.SqsHeaders.ID;
import static quire.kafka.api.queue.SqsHeaders.SENT;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.SqsAnswer;
import quire.kafka.api.queue.SqsHeaders;
import quire.model.TimeOfDay;
import quire.model.metadata.Topic;

/**
 * How a message lies in its topic, where Kafka's clients can read and write it too. The record's value is the body. A dead letter keeps
 * the headers, and so its id, its time of sending and its attributes.
 *
 * <pre>
 * header                    value
 * sqs.delayed               empty. Only as the first header: the record's timestamp is when the message is due
 * sqs.id                    the message's id
 * sqs.sent                  when it was sent, in milliseconds, as text
 * sqs.trace                 its AWSTraceHeader, if it has one
 * sqs.attribute.NAME:TYPE   an attribute's value
 * </pre>
 */
final class MessageLayout {
    /** Of a batch or a record: SQS's MiB, and room for the headers of ten messages or of a dead letter. */
    static final int MAX_BYTES = (1 << 20) + (16 << 10);

    /** An attribute that says how a Kafka client's value was made into a body, if it couldn't be one as it was. */
    static final String ENCODING = "Quire.Encoding";

    private static final String DELAYED = "sqs.delayed";
    private static final String TRACE = "sqs.trace";
    private static final String ATTRIBUTE = "sqs.attribute.";
    private static final ByteBuffer DELAYED_NAME = ByteBuffer.wrap(DELAYED.getBytes(US_ASCII));
    private static final int MAX_HEADERS_READ = 256;
    private static final int MAX_ID_BYTES = 100;

    /** @param bodyBytes the body in UTF-8 */
    record Content(
            String id,
            String body,
            ByteBuffer bodyBytes,
            long sentMillis,
            @Nullable String trace,
            List<MessageAttribute> attributes) {}

    private MessageLayout() {}

    /** @param now if it is delayed, its delay begins at the latest of these times */
    static SimpleRecord recordOf(Content message, int delaySeconds, TimeOfDay now) {
        if (delaySeconds > 0 && !now.isCertain()) {
            throw SqsError.SERVICE_UNAVAILABLE.because("The nodes' clocks disagree, so no delay can begin just now.");
        }
        List<Header> headers = new ArrayList<>();
        if (delaySeconds > 0) {
            headers.add(new RecordHeader(DELAYED, new byte[0]));
        }
        headers.add(new RecordHeader(ID, message.id.getBytes(US_ASCII)));
        headers.add(new RecordHeader(SENT, Long.toString(message.sentMillis).getBytes(US_ASCII)));
        if (message.trace != null) {
            headers.add(new RecordHeader(TRACE, message.trace.getBytes(UTF_8)));
        }
        for (MessageAttribute attribute : message.attributes) {
            headers.add(new RecordHeader(
                    ATTRIBUTE + attribute.name() + ":" + attribute.type(), Utils.toArray(attribute.value())));
        }
        return new SimpleRecord(
                delaySeconds > 0 ? now.latestMillis() + 1000L * delaySeconds : message.sentMillis,
                null,
                message.bodyBytes.duplicate(),
                headers.toArray(Header[]::new));
    }

    static byte[] batchOf(List<SimpleRecord> records) {
        return Utils.toArray(MemoryRecords.withRecords(Compression.NONE, records.toArray(SimpleRecord[]::new))
                .buffer());
    }

    /** @param content a stored record's key, value and headers; empty if those exceed {@link #MAX_BYTES} */
    static boolean isDelayed(byte[] content) {
        if (content.length == 0) {
            return false;
        }
        ByteBuffer fields = ByteBuffer.wrap(content);
        nextField(fields);
        nextField(fields);
        return ByteUtils.readVarint(fields) > 0 && nextField(fields).equals(DELAYED_NAME);
    }

    /** Whatever a Kafka client has written gives a legal message. Headers that SQS couldn't have written are left out. */
    static Content read(SqsAnswer.Delivery delivery, Topic topic) {
        String id = SqsHeaders.impliedId(topic, delivery.offset());
        long sentMillis = SqsHeaders.impliedSentMillis(delivery.timestamp());
        String trace = null;
        Map<String, MessageAttribute> attributes = new TreeMap<>();
        ByteBuffer fields = ByteBuffer.wrap(delivery.content());
        if (!fields.hasRemaining()) {
            String note =
                    "The message at offset %d of this queue's topic is too large for SQS.".formatted(delivery.offset());
            return new Content(
                    id, note, ByteBuffer.wrap(note.getBytes(US_ASCII)), sentMillis, null, List.of(encoding("omitted")));
        }
        nextField(fields);
        ByteBuffer value = nextField(fields);
        for (int left = Math.min(ByteUtils.readVarint(fields), MAX_HEADERS_READ); left > 0; left--) {
            String name = Objects.requireNonNullElse(MessageText.decode(nextField(fields)), "");
            ByteBuffer bytes = nextField(fields);
            if (name.equals(ID) && bytes.hasRemaining() && bytes.remaining() <= MAX_ID_BYTES) {
                id = Objects.requireNonNullElse(MessageText.decodeIfLegal(bytes), id);
            } else if (name.equals(SENT)) {
                sentMillis = millisIn(bytes, sentMillis);
            } else if (name.equals(TRACE)) {
                trace = MessageText.decodeIfLegal(bytes);
            } else if (attributeOf(name, bytes) instanceof MessageAttribute attribute
                    && attributes.size() < MessageAttribute.MOST_PER_MESSAGE) {
                attributes.put(attribute.name(), attribute);
            }
        }
        String body = MessageText.decodeIfLegal(value);
        if (body == null) {
            value = Base64.getEncoder().encode(value);
            body = US_ASCII.decode(value.duplicate()).toString();
            attributes.put(ENCODING, encoding("base64"));
        }
        return new Content(id, body, value, sentMillis, trace, List.copyOf(attributes.values()));
    }

    private static MessageAttribute encoding(String how) {
        return new MessageAttribute(ENCODING, "String", ByteBuffer.wrap(how.getBytes(US_ASCII)));
    }

    private static long millisIn(ByteBuffer text, long otherwise) {
        try {
            return Long.parseLong(Objects.requireNonNullElse(MessageText.decode(text), ""));
        } catch (NumberFormatException _) {
            return otherwise;
        }
    }

    private static @Nullable MessageAttribute attributeOf(String header, ByteBuffer value) {
        int colon = header.indexOf(':');
        if (!header.startsWith(ATTRIBUTE) || colon < 0) {
            return null;
        }
        var attribute =
                new MessageAttribute(header.substring(ATTRIBUTE.length(), colon), header.substring(colon + 1), value);
        return attribute.objection() == null ? attribute : null;
    }

    /** A null is empty. */
    private static ByteBuffer nextField(ByteBuffer fields) {
        int length = Math.max(0, ByteUtils.readVarint(fields));
        fields.position(fields.position() + length);
        return fields.slice(fields.position() - length, length);
    }
}
