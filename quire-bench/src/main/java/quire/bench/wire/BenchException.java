package quire.bench.wire;

/** Ends a run for a reason that one line explains to the person who started it. */
public final class BenchException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public BenchException(String message) {
        super(message);
    }
}
