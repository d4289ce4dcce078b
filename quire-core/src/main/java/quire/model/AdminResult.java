package quire.model;

/**
 * The answer to one {@link AdminCommand}.
 *
 * @param value a created topic's number, or the first of the reserved producer ids
 * @param message for people; empty on success
 */
public record AdminResult(Code code, long value, String message) {
    public static final AdminResult OK = ok(0);

    public enum Code {
        OK,
        ALREADY_EXISTS,
        NOT_FOUND,
        INVALID,
        TOO_FEW_NODES,
        /** No controller answered in time. The command may still take effect. */
        TIMED_OUT,
        OVER_QUOTA,
        /** Too many of the same tenant's commands are waiting. Nothing was done; worth retrying. */
        THROTTLED
    }

    public static AdminResult ok(long value) {
        return new AdminResult(Code.OK, value, "");
    }

    public static AdminResult refused(Code code, String message) {
        return new AdminResult(code, 0, message);
    }

    public boolean isOk() {
        return code == Code.OK;
    }

    public void write(ByteWriter out) {
        out.constant(code).int64(value).string(message);
    }

    public static AdminResult read(ByteReader in) {
        return new AdminResult(in.constant(Code.values()), in.int64(), in.string());
    }
}
