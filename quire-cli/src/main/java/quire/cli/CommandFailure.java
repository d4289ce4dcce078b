package quire.cli;

/** Ends a command with one line that says what happened and, where it can, what to do. */
public final class CommandFailure extends RuntimeException {
    static final int FAILED = 1;
    static final int MISUSED = 2;
    static final int UNREACHABLE = 3;

    private final int exitCode;

    public CommandFailure(String message) {
        this(FAILED, message);
    }

    CommandFailure(int exitCode, String message) {
        super(message);
        this.exitCode = exitCode;
    }

    int exitCode() {
        return exitCode;
    }
}
