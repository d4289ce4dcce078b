package quire.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The text that a message may hold, which is what XML can carry. */
final class MessageText {
    static final String RULE =
            "may hold only tabs, line breaks, and Unicode's characters from U+0020 on, without U+FFFE and U+FFFF.";

    private MessageText() {}

    static boolean isLegal(String text) {
        for (int i = 0; i < text.length(); i++) {
            char each = text.charAt(i);
            if (each < ' ' ? each != '\t' && each != '\n' && each != '\r' : each >= '\uFFFE') {
                return false;
            }
            if (Character.isSurrogate(each)
                    && (++i == text.length() || !Character.isSurrogatePair(each, text.charAt(i)))) {
                return false;
            }
        }
        return true;
    }

    /** Null unless the bytes are UTF-8. The buffer stays as it is. */
    static @Nullable String decode(ByteBuffer bytes) {
        String text = new String(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining(), UTF_8);
        return text.indexOf('\uFFFD') < 0
                        || ByteBuffer.wrap(text.getBytes(UTF_8)).equals(bytes)
                ? text
                : null;
    }

    /** Null unless the bytes are legal text. */
    static @Nullable String decodeIfLegal(ByteBuffer bytes) {
        return decode(bytes) instanceof String text && isLegal(text) ? text : null;
    }
}
