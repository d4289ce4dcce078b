package quire.sqs;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Gathers one request's body. Some of it may come before the request is admitted, in the same read as its head. */
final class RequestBody {
    /** A TLS record costs much the same however little it holds, so a body may come in only so many pieces. */
    private static final int FREE_PIECES = 256;

    private static final int BYTES_PER_FURTHER_PIECE = 256;
    private static final byte[] NOTHING = {};

    private byte[] bytes = NOTHING;
    private int length;
    private int pieces;
    private boolean isKept = true;
    private boolean isWhole;
    private @Nullable MessageDigest digest;

    /** Once memory has been reserved for it. */
    void expect(int totalBytes) {
        if (isKept && bytes.length < totalBytes) {
            bytes = Arrays.copyOf(bytes, totalBytes);
        }
    }

    /** Has it hashed piece by piece, so that no thread is needed for that at its end. */
    void hashAsItComes() {
        digest = Digests.newSha256();
        digest.update(bytes, 0, length);
    }

    /** From now on, only its hash is worked out. */
    void stopKeeping() {
        isKept = false;
        bytes = NOTHING;
    }

    /** @throws SqsException if it is cut short, or comes in tiny pieces */
    void add(HttpContent piece) {
        ByteBuf content = piece.content();
        int size = content.readableBytes();
        if (piece.decoderResult().isFailure() || ++pieces > FREE_PIECES + length / BYTES_PER_FURTHER_PIECE) {
            throw SqsError.MALFORMED_QUERY_STRING.because("The body is cut short, or comes in tiny pieces.");
        }
        if (digest != null) {
            digest.update(content.nioBuffer());
        }
        if (isKept) {
            expect(length + size);
            content.readBytes(bytes, length, size);
        }
        length += size;
        isWhole = piece instanceof LastHttpContent;
    }

    boolean isWhole() {
        return isWhole;
    }

    boolean isKept() {
        return isKept;
    }

    /** Once, when it is whole. */
    String sha256() {
        return digest == null ? Digests.sha256(bytes) : HexFormat.of().formatHex(digest.digest());
    }

    /** Once, when it is whole. */
    byte[] take() {
        byte[] whole = bytes;
        bytes = NOTHING;
        return whole;
    }
}
