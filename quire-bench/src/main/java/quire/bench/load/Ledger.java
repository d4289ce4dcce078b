package quire.bench.load;

import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import quire.bench.report.Verdict;

/**
 * Checks what one partition's consumer read against what its producer was told. Either may hear of a message first.
 *
 * <p>The partition has one writer, so a message's offset is normally its sequence plus a constant. The ledger keeps
 * that constant for each side, and grows only when something is wrong.
 */
final class Ledger {
    private final Offsets promised = new Offsets();
    private final Offsets found = new Offsets();
    private long acknowledged;
    private long readUpTo;
    /** Sequences that the consumer passed without seeing: from the key up to the value. */
    private @Nullable TreeMap<Long, Long> skipped;

    private long duplicated;
    private long reordered;
    private long corrupt;
    private long expired;
    private long gaps;

    /** The next message was acknowledged. A negative offset means that the broker didn't say where it is. */
    void acknowledged(long offset) {
        if (offset >= 0) {
            promised.put(acknowledged, offset);
        }
        acknowledged++;
    }

    void read(long sequence, long offset) {
        if (sequence >= readUpTo) {
            if (sequence > readUpTo) {
                skipped().put(readUpTo, sequence);
            }
            found.put(sequence, offset);
            readUpTo = sequence + 1;
            return;
        }
        var hole = skipped().floorEntry(sequence);
        if (hole == null || hole.getValue() <= sequence) {
            duplicated++;
            return;
        }
        reordered++;
        skipped().put(hole.getKey(), sequence);
        skipped().put(sequence + 1, Math.max(hole.getValue(), skipped().getOrDefault(sequence + 1, 0L)));
    }

    void corrupt(int count) {
        corrupt += count;
    }

    /** The consumer was shown an offset beyond the one that it was due. */
    void offsetGap() {
        gaps++;
    }

    /** The broker says that it has deleted the next {@code count} messages. */
    void expired(long count) {
        expired += count;
        readUpTo += count;
    }

    /** The sequence that the consumer expects next. */
    long readUpTo() {
        return readUpTo;
    }

    /** The reckoning, once the consumer has had its chance to read all {@code offered} messages. */
    Verdict verdict(long offered) {
        long lost = Math.max(0, acknowledged - readUpTo);
        if (skipped != null) {
            for (var hole : skipped.entrySet()) {
                lost += Math.max(0, Math.min(hole.getValue(), acknowledged) - hole.getKey());
            }
        }
        long misplaced = gaps + promised.disagreements(found, Math.min(acknowledged, readUpTo));
        return new Verdict(
                acknowledged, lost, duplicated, reordered, corrupt, misplaced, expired, offered - acknowledged);
    }

    private TreeMap<Long, Long> skipped() {
        if (skipped == null) {
            skipped = new TreeMap<>();
        }
        return skipped;
    }

    /** Offset minus sequence, as a step function of the sequence. */
    private static final class Offsets {
        private static final long UNKNOWN = Long.MIN_VALUE;
        private long first = UNKNOWN;
        private long latest;
        private @Nullable TreeMap<Long, Long> steps;

        void put(long sequence, long offset) {
            long shift = offset - sequence;
            if (first == UNKNOWN) {
                first = shift;
            } else if (shift != latest) {
                steps = steps == null ? new TreeMap<>() : steps;
                steps.put(sequence, shift);
            }
            latest = shift;
        }

        private long at(long sequence) {
            var step = steps == null ? null : steps.floorEntry(sequence);
            return step == null ? first : step.getValue();
        }

        private long nextStepAfter(long sequence) {
            Long step = steps == null ? null : steps.higherKey(sequence);
            return step == null ? Long.MAX_VALUE : step;
        }

        /** How many sequences below {@code end} the two put at different offsets. */
        long disagreements(Offsets other, long end) {
            long count = 0;
            for (long from = 0; from < end && first != UNKNOWN && other.first != UNKNOWN; ) {
                long to = Math.min(end, Math.min(nextStepAfter(from), other.nextStepAfter(from)));
                count += at(from) == other.at(from) ? 0 : to - from;
                from = to;
            }
            return count;
        }
    }
}
