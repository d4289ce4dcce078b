package quire.feature.queues;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Keeps a purge or a change of visibility that was held up on a link from undoing what came after it. The node that asks first gets a
 * permit from the leader, which is the time on the leader's own clock. A permit is void once the same thing has been changed since, and
 * before its node would give the request up.
 */
final class Permits {
    static final long NONE = 0;

    /** In place of a message's offset. */
    private static final long WHOLE_QUEUE = -1;

    private static final long VALID_NANOS = TimeUnit.MILLISECONDS.toNanos(SqsOperation.SILENCE_MILLIS * 3L / 4);

    private record Subject(long partitionId, long offset) {}

    private final LongSupplier nanos;

    /** Oldest first. One is forgotten only when every earlier permit has run out. */
    private final SequencedMap<Subject, Long> changedAt = new LinkedHashMap<>();

    Permits(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** Never {@link #NONE}. */
    long issue() {
        return nanos.getAsLong() | 1;
    }

    /** Whether the request may be carried out, which the caller must then do at once. One that does no harm late needs no permit. */
    boolean tryUse(SqsMessage.Request request) {
        List<Subject> subjects = subjectsOf(request);
        if (subjects.isEmpty()) {
            return true;
        }
        long permit = request.envelope().permit();
        long now = issue();
        if (permit == NONE
                || now - permit >= VALID_NANOS
                || subjects.stream().anyMatch(each -> changedAt.get(each) instanceof Long at && at - permit >= 0)) {
            return false;
        }
        subjects.forEach(each -> changedAt.putLast(each, now));
        return true;
    }

    private static List<Subject> subjectsOf(SqsMessage.Request request) {
        long partitionId = request.envelope().partitionId();
        return switch (request) {
            case SqsMessage.Purge _ -> List.of(new Subject(partitionId, WHOLE_QUEUE));
            case SqsMessage.Settle settle ->
                settle.settlements().stream()
                        .filter(each -> each.hideMillis() >= 0)
                        .map(each -> new Subject(partitionId, each.offset()))
                        .toList();
            default -> List.of();
        };
    }

    void tick() {
        while (!changedAt.isEmpty() && issue() - changedAt.firstEntry().getValue() >= VALID_NANOS) {
            changedAt.pollFirstEntry();
        }
    }
}
