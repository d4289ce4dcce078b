package quire.model.metadata;

import java.util.List;
import java.util.Objects;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Coded;

/**
 * The answer to one {@link AdminCommand}.
 *
 * @param value a created topic's number, or the first of the reserved producer ids
 * @param message for people; empty on success
 */
public record AdminResult(Code code, long value, String message) {
    public static final AdminResult OK = ok(0);
    public static final AdminResult UNHEARD =
            refused(Code.TIMED_OUT, "it is deleted, but a leader that may still serve it has not heard so");

    public static final AdminResult OVERTAKEN =
            refused(Code.TIMED_OUT, "it was held up and a later change overtook it, so it was not made");

    /** How the message begins for a revocation that is committed, and not yet in force. */
    public static final String SAVED = "the change is saved, but";

    public enum Code implements Coded {
        OK(0),
        ALREADY_EXISTS(1),
        NOT_FOUND(2),
        INVALID(3),
        TOO_FEW_NODES(4),
        /** No controller answered in time. The command may still take effect. */
        TIMED_OUT(5),
        OVER_QUOTA(6),
        /** Too many of the same tenant's commands are waiting. Nothing was done; worth retrying. */
        THROTTLED(7);

        private final int code;

        Code(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    public static AdminResult ok(long value) {
        return new AdminResult(Code.OK, value, "");
    }

    public static AdminResult refused(Code code, String message) {
        return new AdminResult(code, 0, message);
    }

    public static AdminResult unheardBy(List<Integer> nodes) {
        return refused(
                Code.TIMED_OUT, SAVED + " nodes " + nodes + " may not have heard, and may go on serving as before");
    }

    /** Whether it is committed, though some node may still act as if it weren't. */
    public boolean isUnheard() {
        return equals(UNHEARD) || message.startsWith(SAVED);
    }

    public boolean isOk() {
        return code == Code.OK;
    }

    public void write(ByteWriter out) {
        out.constant(code).int64(value).string(message);
    }

    /** A code from a newer version is taken as the one that claims nothing about the outcome. */
    public static AdminResult read(ByteReader in) {
        return new AdminResult(
                Objects.requireNonNullElse(in.constantIfKnown(Code.values()), Code.TIMED_OUT), in.int64(), in.string());
    }
}
