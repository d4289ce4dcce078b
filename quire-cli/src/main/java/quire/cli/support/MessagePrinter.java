package quire.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedOutputStream;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Prints messages, one to a line. */
public final class MessagePrinter {
    private final PrintStream out = new PrintStream(new BufferedOutputStream(new Stdout()));
    private final boolean json;

    /** A message may hold escape sequences. A pipe or a file gets its exact bytes. */
    private final boolean toTerminal = Stdout.mayBeTerminal();

    public MessagePrinter(boolean json) {
        this.json = json;
    }

    public void print(ConsumerRecord<byte[], byte[]> message) {
        out.writeBytes(line(message));
        out.write('\n');
    }

    /** False once a reader such as {@code head} has had enough. */
    public boolean flush() {
        return !out.checkError();
    }

    private byte[] line(ConsumerRecord<byte[], byte[]> message) {
        byte[] content = contentOf(message, json);
        return toTerminal && !json ? Printable.line(new String(content, UTF_8)).getBytes(UTF_8) : content;
    }

    /** Its exact value, or all of it as JSON. */
    public static byte[] contentOf(ConsumerRecord<byte[], byte[]> message, boolean json) {
        if (!json) {
            return message.value() == null ? new byte[0] : message.value();
        }
        ObjectNode line = JsonNodeFactory.instance
                .objectNode()
                .put("partition", message.partition())
                .put("offset", message.offset())
                .put("timestamp", message.timestamp());
        message.deliveryCount().ifPresent(count -> line.put("deliveries", count));
        put(line, "key", message.key());
        put(line, "value", message.value());
        return Printable.line(line.toString()).getBytes(UTF_8);
    }

    /** Bytes that aren't text get a field of another name, so that no program takes their encoding for the message. */
    private static void put(ObjectNode line, String field, byte @Nullable [] bytes) {
        try {
            line.put(
                    field,
                    bytes == null
                            ? null
                            : UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString());
        } catch (CharacterCodingException notText) {
            line.put(field + "Base64", bytes);
        }
    }
}
