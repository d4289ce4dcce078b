package quire.kafka.screen;

import java.nio.ByteBuffer;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** Copies a message, with only its first few items, and with no tagged fields, records or other opaque bytes. */
final class Excerpt extends SchemaWalk {
    private static final int MAX_ITEMS = 64;
    private static final int MAX_LENGTH_BYTES = 5;

    private ByteBuffer copy = ByteBuffer.allocate(256);
    private int copiedUpTo;
    private int kept;

    private Excerpt(ByteBuffer message) {
        super(message, Integer.MAX_VALUE);
        copiedUpTo = at;
    }

    static ByteBuffer of(Shape shape, ByteBuffer message) {
        Excerpt excerpt = new Excerpt(message);
        excerpt.value(shape);
        excerpt.copyWhatWasPassed();
        return excerpt.copy.flip();
    }

    @Override
    void list(Shape list) {
        copyWhatWasPassed();
        int count = length(list);
        if (count == 0) {
            return;
        }
        // Errors are reported at the innermost items, so a list that is kept at all keeps one.
        int keep = Math.clamp((MAX_ITEMS - kept) / 4, 1, count);
        kept += keep;
        if (list.bytes == 0) {
            ByteUtils.writeUnsignedVarint(keep + 1, copy);
        } else {
            copy.putInt(keep);
        }
        copiedUpTo = at;
        for (int i = 0; i < keep; i++) {
            value(list.parts[0]);
        }
        leaveOut(list.parts[0], count - keep);
    }

    @Override
    void bytes(Shape shape) {
        leaveOut(shape, 1);
        if (shape.bytes == 0) {
            copy.put((byte) 1);
        } else {
            copy.putInt(0);
        }
    }

    @Override
    void tags(Shape tags) {
        leaveOut(tags, 1);
        copy.put((byte) 0);
    }

    private void leaveOut(Shape shape, int times) {
        copyWhatWasPassed();
        SchemaWalk rest = new SchemaWalk(message, Integer.MAX_VALUE);
        rest.at = at;
        for (int i = 0; i < times; i++) {
            rest.value(shape);
        }
        at = rest.at;
        copiedUpTo = at;
    }

    private void copyWhatWasPassed() {
        int needed = copy.position() + at - copiedUpTo + MAX_LENGTH_BYTES;
        if (needed > copy.capacity()) {
            copy = ByteBuffer.allocate(needed + needed / 2).put(copy.flip());
        }
        copy.put(message.slice(copiedUpTo, at - copiedUpTo));
        copiedUpTo = at;
    }
}
