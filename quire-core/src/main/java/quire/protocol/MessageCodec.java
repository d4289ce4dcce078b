package quire.protocol;

import java.util.List;
import java.util.stream.Stream;
import quire.model.Message;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Kinds;
import quire.model.codec.NewerFormatException;
import quire.registry.Features;
import quire.spi.MessageFamily;

/** Writes and reads every message between nodes: the core's families, which have the numbers below 96, and the features'. */
public final class MessageCodec {
    /** A node closes a connection that brings a longer one. */
    public static final int MAX_BYTES = 256 << 20;

    static final List<MessageFamily<?>> FAMILIES = Stream.concat(
                    Stream.<MessageFamily<?>>of(
                            ReplicationKinds.FAMILY,
                            CopyKinds.FAMILY,
                            LinkKinds.FAMILY,
                            ControlKinds.FAMILY,
                            HistoryKinds.FAMILY,
                            StoredBytesKinds.FAMILY,
                            FrontEndKinds.FAMILY,
                            FollowerReadKinds.FAMILY,
                            DetourMessage.FAMILY),
                    Features.ALL.stream().flatMap(feature -> feature.messages().stream()))
            .toList();

    static final Kinds<Message> KINDS = MessageFamily.tableOf(FAMILIES);

    private MessageCodec() {}

    public static void write(Message message, ByteWriter out) {
        out.oneOf(KINDS, message);
    }

    /**
     * @throws UnknownMessageException if it is from a newer version, and may be treated as lost
     * @throws NewerFormatException if it brings a journal entry from a newer version, which no replica may pass over
     */
    public static Message read(ByteReader in) {
        int kind = Byte.toUnsignedInt(in.int8());
        try {
            return KINDS.read(kind, in);
        } catch (NewerFormatException e) {
            throw kind == ReplicationKinds.APPEND ? e : new UnknownMessageException(kind, e);
        }
    }
}
