package quire.flow;

import java.util.LinkedHashMap;

/**
 * Makes sure that a consumer that has fallen behind can gain on its producer, however little time the
 * budget for background work gives: for each byte that its partition grows, it may read two without waiting. A consumer is known
 * by where its last read ended, so each of a partition's consumers has its own credit.
 */
public final class CatchUpReadCredits {
    private static final int BYTES_READ_PER_BYTE_WRITTEN = 2;
    private static final int MOST_CREDIT_BYTES = 64 << 20;
    /** Any read may go on this much credit, and then leaves a debt. */
    private static final int ENOUGH_CREDIT_BYTES = 1 << 20;

    private static final int MOST_REMEMBERED = 1 << 14;

    private record Place(long partitionId, long offset) {}

    /** @param bytesEver the partition's, when the credit was last brought up to date */
    private record Credit(long bytes, long bytesEver) {}

    private final LinkedHashMap<Place, Credit> credits = new LinkedHashMap<>();

    /** Whether the consumer that is at this offset has earned a read. Credit accrues from the first time of asking. */
    public boolean hasEarned(long partitionId, long offset, long bytesEver) {
        Place place = new Place(partitionId, offset);
        Credit before = credits.getOrDefault(place, new Credit(0, bytesEver));
        long earned = BYTES_READ_PER_BYTE_WRITTEN * (bytesEver - before.bytesEver);
        Credit now = new Credit(Math.min(before.bytes + earned, MOST_CREDIT_BYTES), bytesEver);
        credits.putLast(place, now);
        if (credits.size() > MOST_REMEMBERED) {
            credits.pollFirstEntry();
        }
        return now.bytes >= ENOUGH_CREDIT_BYTES;
    }

    /** The consumer has moved on, and has spent this much credit doing so. */
    public void advance(long partitionId, long fromOffset, long toOffset, long spentBytes) {
        Credit credit = credits.remove(new Place(partitionId, fromOffset));
        if (credit != null) {
            credits.putLast(new Place(partitionId, toOffset), new Credit(credit.bytes - spentBytes, credit.bytesEver));
        }
    }
}
