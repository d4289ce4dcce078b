package quire.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quire.kafka.batch.RecordFields;
import quire.kafka.batch.StoredRecords;

/**
 * As much of a message as the console shows. The rest is streamed past, since one message may inflate to 128 MiB.
 *
 * @param transaction "aborted" or "undecided" if a consumer of committed messages wouldn't get it now, and otherwise empty
 */
public record ShownMessage(
        int partition,
        long offset,
        long timestamp,
        @Nullable Excerpt key,
        @Nullable Excerpt value,
        List<Header> headers,
        int headerCount,
        String transaction) {
    private static final int VALUE_BYTES = 16 << 10;
    private static final int HEADERS = 32;
    private static final int HEADER_BYTES = 256;
    private static final int MOST_BYTES_PER_CHAR = 3;

    /**
     * The start of a key, a value or a header.
     *
     * @param text in hexadecimal if the bytes aren't UTF-8, or hold a zero
     */
    public record Excerpt(String text, boolean binary, int bytes, boolean cut) {
        /** @param length of the whole field; -1 for null */
        static @Nullable Excerpt of(byte[] start, int length) {
            if (length < 0) {
                return null;
            }
            CharBuffer decoded = CharBuffer.allocate(start.length);
            boolean isMalformed = UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(start), decoded, start.length == length)
                    .isError();
            String text = decoded.flip().toString();
            boolean isBinary = isMalformed || text.indexOf(0) >= 0;
            return new Excerpt(
                    isBinary ? HexFormat.ofDelimiter(" ").formatHex(start) : text,
                    isBinary,
                    length,
                    start.length < length);
        }
    }

    public record Header(String key, @Nullable Excerpt value) {}

    /** Empty unless the text is in the present record's key or value. */
    static Optional<ShownMessage> ifContaining(
            String text, int partition, StoredRecords record, TopicReader.Outcome outcome) throws IOException {
        RecordFields fields = record.fields();
        int keyLength = fields.nextField();
        byte[] key = fields.readNBytes(Math.clamp(keyLength, 0, HEADER_BYTES));
        boolean isInKey = text.isEmpty() || contains(key, fields, text);
        int valueLength = fields.nextField();
        byte[] value = fields.readNBytes(Math.clamp(valueLength, 0, VALUE_BYTES));
        if (!isInKey && !contains(value, fields, text)) {
            return Optional.empty();
        }
        int headerCount = fields.headerCount();
        List<Header> headers = new ArrayList<>();
        while (headers.size() < Math.min(headerCount, HEADERS)) {
            fields.nextField();
            String name = new String(fields.readNBytes(HEADER_BYTES), UTF_8);
            int length = fields.nextField();
            headers.add(new Header(name, Excerpt.of(fields.readNBytes(HEADER_BYTES), length)));
        }
        return Optional.of(new ShownMessage(
                partition,
                record.offset(),
                record.timestamp(),
                Excerpt.of(key, keyLength),
                Excerpt.of(value, valueLength),
                headers,
                headerCount,
                outcome == TopicReader.Outcome.COMMITTED ? "" : Answers.word(outcome)));
    }

    /** Upper case depends on no neighbouring letter, as lower case does in Greek. Windows overlap, since a step may end within a character. */
    private static boolean contains(byte[] start, RecordFields rest, String text) throws IOException {
        String wanted = text.toUpperCase(Locale.ROOT);
        byte[] window = {};
        for (byte[] step = start; step.length > 0; step = rest.readNBytes(VALUE_BYTES)) {
            int overlap = Math.min(window.length, MOST_BYTES_PER_CHAR * wanted.length());
            window = ByteBuffer.allocate(overlap + step.length)
                    .put(window, window.length - overlap, overlap)
                    .put(step)
                    .array();
            if (new String(window, UTF_8).toUpperCase(Locale.ROOT).contains(wanted)) {
                return true;
            }
        }
        return false;
    }
}
