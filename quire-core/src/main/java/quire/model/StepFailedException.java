package quire.model;

/** Ends a chain of futures for a reason that was foreseen, and so is no {@link UnexpectedFailure}. */
public final class StepFailedException extends IllegalStateException {
    public StepFailedException(String reason) {
        super(reason);
    }
}
