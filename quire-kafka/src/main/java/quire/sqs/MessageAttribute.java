package quire.sqs;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteWriter;

/**
 * @param type String, Number or Binary, perhaps with a dot and a label
 * @param value UTF-8, unless the type is Binary
 */
record MessageAttribute(String name, String type, ByteBuffer value) {
    static final int MOST_PER_MESSAGE = 10;

    private static final int MAX_NAME_CHARS = 256;
    private static final Pattern NAME = Pattern.compile("(?!(?i:aws|amazon)\\.)(?!\\.)(?!.*\\.\\.)[\\w.-]+(?<!\\.)");
    private static final Pattern TYPE = Pattern.compile("(String|Number|Binary)(\\..+)?");
    private static final int MAX_NUMBER_CHARS = 256;
    private static final int MAX_DIGITS = 38;
    private static final BigDecimal LEAST_SIZE = new BigDecimal("1e-128");
    private static final BigDecimal GREATEST_SIZE = new BigDecimal("1e126");

    /** @throws SqsException unless SQS would take it */
    static MessageAttribute of(String name, Parameters given) {
        String type = Objects.requireNonNullElse(given.optionalText("DataType"), "");
        String text = given.optionalText(type.startsWith("Binary") ? "BinaryValue" : "StringValue");
        var attribute = new MessageAttribute(name, type, bytesOf(Objects.requireNonNullElse(text, ""), type, name));
        if (attribute.objection() instanceof String objection) {
            throw refusal(name, objection);
        }
        given.requireNoOthers();
        return attribute;
    }

    private static ByteBuffer bytesOf(String text, String type, String name) {
        if (!MessageText.isLegal(text)) {
            throw refusal(name, MessageText.RULE);
        }
        try {
            return ByteBuffer.wrap(
                    type.startsWith("Binary") ? Base64.getDecoder().decode(text) : text.getBytes(UTF_8));
        } catch (IllegalArgumentException _) {
            throw refusal(name, "has a BinaryValue that isn't Base64.");
        }
    }

    private static SqsException refusal(String name, String objection) {
        return SqsError.INVALID_PARAMETER_VALUE.because(
                "The message attribute " + SqsException.quote(name) + " " + objection);
    }

    /** Null if it is legal. */
    @Nullable
    String objection() {
        if (name.length() > MAX_NAME_CHARS || !NAME.matcher(name).matches()) {
            return "needs a name of up to 256 letters, digits, _, - and dots between them, which doesn't begin with AWS. or Amazon.";
        }
        if (type.length() > MAX_NAME_CHARS || !TYPE.matcher(type).matches() || !MessageText.isLegal(type)) {
            return "needs a DataType of String, Number or Binary, which a dot and a label may follow.";
        }
        if (!value.hasRemaining()) {
            return "needs a value of its type that isn't empty.";
        }
        if (isBinary()) {
            return null;
        }
        if (!(MessageText.decodeIfLegal(value) instanceof String text)) {
            return MessageText.RULE;
        }
        return type.startsWith("Number") && !isNumber(text)
                ? "must be a number of up to 38 digits, whose size is 0 or from 1e-128 to 1e126."
                : null;
    }

    private static boolean isNumber(String text) {
        try {
            // BigDecimal also takes the digits of other scripts.
            if (text.length() > MAX_NUMBER_CHARS || !US_ASCII.newEncoder().canEncode(text)) {
                return false;
            }
            BigDecimal size = new BigDecimal(text).abs().stripTrailingZeros();
            return size.signum() == 0
                    || (size.precision() <= MAX_DIGITS
                            && size.compareTo(LEAST_SIZE) >= 0
                            && size.compareTo(GREATEST_SIZE) <= 0);
        } catch (NumberFormatException | ArithmeticException _) {
            return false;
        }
    }

    private boolean isBinary() {
        return type.startsWith("Binary");
    }

    /** As it counts towards a message's size. */
    int sizeBytes() {
        return name.length() + type.getBytes(UTF_8).length + value.remaining();
    }

    String text() {
        return (isBinary()
                        ? US_ASCII.decode(Base64.getEncoder().encode(value.duplicate()))
                        : UTF_8.decode(value.duplicate()))
                .toString();
    }

    Map<String, Object> toResult() {
        return Map.of("DataType", type, isBinary() ? "BinaryValue" : "StringValue", text());
    }

    /**
     * SDKs check it. It covers each one's name, its type, a byte that is 1 for text and 2 for binary, and its value. All but that byte
     * follow their lengths.
     */
    static String md5Of(Collection<MessageAttribute> attributes) {
        var out = new ByteWriter();
        attributes.stream()
                .sorted(Comparator.comparing(MessageAttribute::name))
                .forEach(each -> out.string(each.name)
                        .string(each.type)
                        .int8(each.isBinary() ? 2 : 1)
                        .buffer(each.value));
        return Digests.md5(out.view());
    }
}
