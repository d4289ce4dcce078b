package quire.bench.report;

/**
 * What verification found, in messages.
 *
 * @param lost acknowledged, and never read
 * @param misplaced read at another offset than the acknowledged one, after a gap in the offsets, or refused as out of
 *     range when it wasn't
 * @param expired deleted by the broker before the consumer reached them, and so not verified
 * @param unacknowledged still unanswered when the run gave up
 */
public record Verdict(
        long acknowledged,
        long lost,
        long duplicated,
        long reordered,
        long corrupt,
        long misplaced,
        long expired,
        long unacknowledged) {
    public static final Verdict EMPTY = new Verdict(0, 0, 0, 0, 0, 0, 0, 0);

    /** Whether every message was acknowledged, and read once, in order and unchanged, at its acknowledged offset. */
    public boolean clean() {
        return lost + duplicated + reordered + corrupt + misplaced + expired + unacknowledged == 0;
    }

    public Verdict plus(Verdict other) {
        return new Verdict(
                acknowledged + other.acknowledged,
                lost + other.lost,
                duplicated + other.duplicated,
                reordered + other.reordered,
                corrupt + other.corrupt,
                misplaced + other.misplaced,
                expired + other.expired,
                unacknowledged + other.unacknowledged);
    }

    public String summary() {
        return clean()
                ? "all " + acknowledged + " verified"
                : "FAILED of %d: %d lost, %d duplicated, %d reordered, %d corrupt, %d misplaced, %d expired, %d unacknowledged"
                        .formatted(
                                acknowledged, lost, duplicated, reordered, corrupt, misplaced, expired, unacknowledged);
    }
}
