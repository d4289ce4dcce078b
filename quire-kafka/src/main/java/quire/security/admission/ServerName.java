package quire.security.admission;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;

/** Finds the host that a TLS hello asks for (RFC 6066), before there is an engine that could tell. */
final class ServerName {
    /** The record's header, the message's, the version and the random bytes. */
    private static final int FIXED_BYTES = 5 + 4 + 2 + 32;

    private static final int EXTENSION = 0;
    private static final int HOST_NAME = 0;
    private static final int LONGEST = 253;

    private ServerName() {}

    /** Empty unless its first record names one. It is only a hint, and the engine judges the hello. */
    static String in(ByteBuf records) {
        try {
            ByteBuf hello =
                    records.slice(records.readerIndex(), 5 + records.getUnsignedShort(records.readerIndex() + 3));
            hello.skipBytes(FIXED_BYTES);
            hello.skipBytes(hello.readUnsignedByte()); // The session's id
            hello.skipBytes(hello.readUnsignedShort()); // Ciphers
            hello.skipBytes(hello.readUnsignedByte()); // Compression
            ByteBuf extensions = hello.readSlice(hello.readUnsignedShort());
            while (extensions.isReadable()) {
                int type = extensions.readUnsignedShort();
                ByteBuf data = extensions.readSlice(extensions.readUnsignedShort());
                if (type == EXTENSION && data.skipBytes(2).readUnsignedByte() == HOST_NAME) {
                    int length = data.readUnsignedShort();
                    return length > LONGEST ? "" : data.readString(length, US_ASCII);
                }
            }
        } catch (IndexOutOfBoundsException _) {
            // It has no extensions, or goes on in another record.
        }
        return "";
    }
}
