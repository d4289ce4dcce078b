package quire.model.entry;

/** A {@link BatchBody} was read so long after its commit that the log's cache has dropped it. The disk still has it. */
public final class BatchGoneException extends IllegalStateException {
    BatchGoneException() {
        super("a batch was read after its release");
    }
}
