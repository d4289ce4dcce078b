package quire.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import quire.feature.queues.Settlement;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsMessage;
import quire.feature.queues.SqsResult;
import quire.model.metadata.Route;

/** All that one SQS queue's clients were told. It knows nothing of the queue's state. */
final class SqsHistory {
    /** Journal time is in whole milliseconds, on several clocks. */
    private static final long SLACK = 5 * World.MILLI;

    /** One delivery of one message. */
    static final class Receipt {
        final long offset;
        final int number;
        final long receivedAt;
        final Route route;
        final int leader;

        /** No later delivery may have come before this. */
        long hiddenUntil;

        /** When the earliest of the changes that were never confirmed would end it. Those may take effect at any time. */
        final List<Long> doubts = new ArrayList<>();

        Receipt(SqsAnswer.Delivery delivery, SimulatedPartition partition, long hiddenUntil) {
            this.offset = delivery.offset();
            this.number = delivery.number();
            this.receivedAt = partition.cluster.world.now();
            this.route = partition.route();
            this.leader = partition.row().leader();
            this.hiddenUntil = hiddenUntil;
        }

        long surelyHiddenUntil() {
            return doubts.stream().reduce(hiddenUntil, Math::min);
        }
    }

    private static final class Job {
        final List<Receipt> receipts = new ArrayList<>(1);
        final List<Attempt> deadLetters = new ArrayList<>(0);
        boolean mayBeDeleted;
        long deletedAt = Long.MAX_VALUE;
    }

    final SimulatedPartition partition;
    private final World world;
    private final LetterHistory letters;
    private final Map<Long, Job> jobs = new HashMap<>();

    /** By when a purge was confirmed, the end of what was committed when it was asked for. */
    private final NavigableMap<Long, Long> purgedEnds = new TreeMap<>();

    /** A confirmed purge can have taken no more than was committed by its answer. */
    private long mayBePurgedBefore;

    private int unconfirmedPurges;
    private long checkedOffset;
    private long goalOffset;

    SqsHistory(SimulatedPartition partition) {
        this.partition = partition;
        this.world = partition.cluster.world;
        this.letters = new LetterHistory(partition);
    }

    boolean isServed() {
        return partition.exists()
                && partition.keepsPromises()
                && partition.cluster.clusterVersion() >= SqsMessage.FIRST_VERSION;
    }

    private Job job(long offset) {
        return jobs.computeIfAbsent(offset, _ -> new Job());
    }

    private void require(boolean holds, long offset, String otherwise) {
        if (!holds && isServed()) {
            throw world.violation("offset %d of the SQS queue %s %s", offset, partition, otherwise);
        }
    }

    void onSent(Attempt attempt, SqsResult result) {
        require(
                result != SqsResult.OK || attempt.committed,
                partition.history.nextOffset(),
                "was confirmed, but isn't committed");
        attempt.isRefused = result == SqsResult.OVER_QUOTA || result == SqsResult.DENIED;
        require(
                !attempt.isRefused || !attempt.committed,
                partition.history.nextOffset(),
                "was refused, but is committed");
    }

    /** @param askedAt a reply may be slow, so only what was confirmed before its request counts against it */
    Receipt onDelivery(SqsAnswer.Delivery delivery, long askedAt, int hideMillis) {
        long offset = delivery.offset();
        world.note(() -> Trace.DETAIL
                + "%s delivers offset %d for time %d, hidden for %d ms"
                        .formatted(partition, offset, delivery.number(), hideMillis));
        var receipt = new Receipt(delivery, partition, askedAt + hideMillis * World.MILLI);
        if (!isServed()) {
            return receipt;
        }
        Job job = job(offset);
        require(
                offset < partition.history.transactions.stableOffset(),
                offset,
                "was delivered before it was committed and stable");
        Attempt sent = partition.history.attemptAt(offset);
        require(
                sent.text().startsWith(new String(delivery.content(), UTF_8)),
                offset,
                "was delivered with another's content");
        require(
                !sent.text().equals(SimulatedSqsHost.DELAYED) || world.now() + SLACK >= sent.stampedAt,
                offset,
                "was delivered before its delay ended");
        require(job.deletedAt > askedAt, offset, "was delivered after its deletion was confirmed");
        require(
                purgedEnds.headMap(askedAt).values().stream().allMatch(end -> offset >= end),
                offset,
                "was delivered after a purge");
        require(
                job.receipts.stream().noneMatch(other -> other.number == receipt.number),
                offset,
                "had the same delivery twice");
        job.receipts.add(receipt);
        checkHidden(job);
        return receipt;
    }

    /** A slow reply may bring an earlier delivery after a later one. */
    private void checkHidden(Job job) {
        for (Receipt earlier : job.receipts) {
            require(
                    job.receipts.stream()
                            .noneMatch(later -> later.number > earlier.number
                                    && later.receivedAt + SLACK < earlier.surelyHiddenUntil()),
                    earlier.offset,
                    "was delivered while it was hidden");
        }
    }

    /** Returns what takes the request's result, and whether the change was made. */
    BiConsumer<SqsResult, Boolean> onSettlement(Receipt receipt, int hideMillis) {
        Job job = job(receipt.offset);
        if (hideMillis == Settlement.DELETE) {
            job.mayBeDeleted = true;
            return (result, _) -> {
                if (result == SqsResult.OK) {
                    job.deletedAt = Math.min(job.deletedAt, world.now());
                    world.reachIf(
                            partition.row().leader() != receipt.leader,
                            Situation.SQS_MESSAGE_DELETED_UNDER_A_LATER_LEADER);
                }
            };
        }
        Long until = world.now() + hideMillis * World.MILLI;
        receipt.doubts.add(until);
        return (result, isMade) -> {
            if (result == SqsResult.OK && isMade) {
                receipt.doubts.remove(until);
                receipt.hiddenUntil = until;
                checkHidden(job);
                world.reachIf(!partition.route().equals(receipt.route), Situation.SQS_TIMEOUT_EXTENDED_AFTER_A_MOVE);
            }
        };
    }

    /** Returns what takes its result. */
    Consumer<SqsResult> onPurge() {
        long end = partition.history.nextOffset();
        unconfirmedPurges++;
        return result -> {
            if (result == SqsResult.OK) {
                unconfirmedPurges--;
                purgedEnds.merge(world.now(), end, Math::max);
                mayBePurgedBefore = partition.history.nextOffset();
                world.reach(Situation.SQS_QUEUE_PURGED);
            }
        };
    }

    void onDeadLetters(List<Long> offsets, Attempt batch) {
        letters.onMade(offsets, batch);
        offsets.forEach(offset -> job(offset).deadLetters.add(batch));
        world.reach(Situation.SQS_DEAD_LETTER_WRITTEN);
    }

    /** All that is committed by now must end in one of the promised ways. */
    void close() {
        goalOffset = partition.history.nextOffset();
    }

    Optional<String> unfinished() {
        if (!isServed()) {
            return Optional.empty();
        }
        checkedOffset = LongStream.of(
                        checkedOffset,
                        partition.history.startOffset(),
                        unconfirmedPurges > 0 ? goalOffset : mayBePurgedBefore)
                .max()
                .orElseThrow();
        while (checkedOffset < goalOffset && hasEnded(checkedOffset)) {
            checkedOffset++;
        }
        return checkedOffset < goalOffset
                ? Optional.of("offset %d of the SQS queue %s has been neither deleted nor dead-lettered"
                        .formatted(checkedOffset, partition))
                : Optional.empty();
    }

    /** Only the queue's own sends, which are never part of a transaction, must. */
    private boolean hasEnded(long offset) {
        Job job = job(offset);
        return !partition.history.attemptAt(offset).isSqsSend
                || job.mayBeDeleted
                || job.deadLetters.stream().anyMatch(batch -> batch.committed || !batch.partition.keepsPromises());
    }
}
