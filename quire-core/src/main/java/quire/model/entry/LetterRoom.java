package quire.model.entry;

/** A dead letter is larger than its message, which may already fill the largest batch that a client can send. */
public final class LetterRoom {
    /** After damage to a log, earlier releases pass over a batch beyond {@link BatchBytes#MAX_BYTES}. */
    public static final int FIRST_VERSION = 4;

    /** For the headers that a letter gains, with the longest names. */
    public static final int BYTES = 4 << 10;

    /** No stored batch is larger. */
    public static final int MAX_STORED_BYTES = BatchBytes.MAX_BYTES + BYTES;

    private LetterRoom() {}
}
