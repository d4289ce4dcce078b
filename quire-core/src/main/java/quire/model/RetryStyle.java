package quire.model;

import quire.model.entry.BatchBytes;

/**
 * How far a retry of a batch may differ from the batch, which depends on its client and its topic's settings.
 *
 * @param restamps whether its messages may have other timestamps
 * @param fingerprint stands for its header's, if that can't show that a retry is a copy. It is of its keys, values and headers, or
 *     of its header as it was before its topic's settings changed it.
 * @param reusesSequences whether its client may give a stored batch's sequence to other messages, which are then appended
 * @param waitsForOriginal whether such messages are refused for now, since the stored batch may yet be sent again under it
 * @param isFragile whether a change of leader may harm its client, even with idempotence
 */
public record RetryStyle(
        boolean restamps, long fingerprint, boolean reusesSequences, boolean waitsForOriginal, boolean isFragile) {
    public static final long NO_FINGERPRINT = 0;

    /** As from Java's client and librdkafka. */
    public static final RetryStyle SAME_BYTES = new RetryStyle(false, NO_FINGERPRINT, false, false, false);

    /** For a node's batch that is made anew for each try, and known by its number alone. All such have one fingerprint. */
    public static final RetryStyle ANY_BYTES = new RetryStyle(true, 1, false, false, false);

    public long fingerprintOf(BatchBytes batch) {
        return fingerprint == NO_FINGERPRINT ? batch.fingerprint() : fingerprint;
    }
}
