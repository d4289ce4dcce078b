package quire.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** Forms and URLs' queries. The JDK's and Netty's decoders replace bytes that aren't UTF-8, which would change a message unnoticed. */
final class UrlEncoding {
    private static final HexFormat HEX = HexFormat.of().withUpperCase();

    private UrlEncoding() {}

    /** @throws SqsException if it is malformed, or has too many */
    static List<Map.Entry<String, String>> fieldsOf(byte[] form) {
        List<Map.Entry<String, String>> fields = new ArrayList<>();
        for (int from = 0, to; from < form.length; from = to + 1) {
            to = indexOf(form, '&', from, form.length);
            int equals = indexOf(form, '=', from, to);
            if (to > from) {
                fields.add(Map.entry(decode(form, from, equals), decode(form, Math.min(to, equals + 1), to)));
            }
            if (fields.size() > WireForm.MAX_VALUES) {
                throw SqsError.MALFORMED_QUERY_STRING.because("The request has too many parameters.");
            }
        }
        return fields;
    }

    private static int indexOf(byte[] bytes, char wanted, int from, int to) {
        int at = from;
        while (at < to && bytes[at] != wanted) {
            at++;
        }
        return at;
    }

    private static String decode(byte[] form, int from, int to) {
        ByteBuffer bytes = ByteBuffer.allocate(to - from);
        for (int at = from; at < to; at++) {
            if (form[at] != '%') {
                bytes.put(form[at] == '+' ? (byte) ' ' : form[at]);
            } else if (at + 2 < to && HexFormat.isHexDigit(form[at + 1]) && HexFormat.isHexDigit(form[at + 2])) {
                bytes.put((byte) (HexFormat.fromHexDigit(form[at + 1]) << 4 | HexFormat.fromHexDigit(form[at + 2])));
                at += 2;
            } else {
                throw SqsError.MALFORMED_QUERY_STRING.because("A % must be followed by two hex digits.");
            }
        }
        if (MessageText.decode(bytes.flip()) instanceof String text) {
            return text;
        }
        throw SqsError.MALFORMED_QUERY_STRING.because("A parameter isn't UTF-8.");
    }

    /** As a signature has it: all but letters, digits and {@code -_.~} is escaped. */
    static String encode(String text) {
        var encoded = new StringBuilder();
        for (byte each : text.getBytes(UTF_8)) {
            if (each > 0 && (Character.isLetterOrDigit(each) || "-_.~".indexOf(each) >= 0)) {
                encoded.append((char) each);
            } else {
                HEX.toHexDigits(encoded.append('%'), each);
            }
        }
        return encoded.toString();
    }
}
