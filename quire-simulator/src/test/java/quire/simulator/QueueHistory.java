package quire.simulator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import quire.feature.queues.QueueResult;
import quire.feature.queues.QueueStatus;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.QueueSettings;
import quire.model.metadata.Catalog;
import quire.model.metadata.JournalRow;

/** All that one queue's workers were given and have said. It knows nothing of the queue's state but what a client can ask for. */
final class QueueHistory {
    /** Journal time is in whole milliseconds, on several clocks. */
    private static final long SLACK = 5 * World.MILLI;

    /** One delivery of one message. */
    static final class Holding {
        final long offset;
        final int leaderEpoch;
        final long deliveredAt;

        /** See {@link QueueHistory#epochs}. Negative if its leader had been replaced already. */
        final long epochs;

        long lockedAt;
        boolean isGivenUp;
        boolean isOvertaken;
        boolean isLast;

        Holding(long offset, int leaderEpoch, long deliveredAt, long epochs) {
            this.epochs = epochs;
            this.offset = offset;
            this.leaderEpoch = leaderEpoch;
            this.deliveredAt = deliveredAt;
            this.lockedAt = deliveredAt;
        }
    }

    private static final class Job {
        final List<Holding> holdings = new ArrayList<>(1);
        final List<Attempt> deadLetters = new ArrayList<>(0);
        boolean mayBeAccepted;
        boolean mayBeDead;
        boolean mayBeRejected;
        long finishedAt = Long.MAX_VALUE;
        long releasedAt = Long.MAX_VALUE;
        long backsOffUntil;

        /** Its release ended its last delivery, so it has no back-off, and only a redrive brings it back. */
        boolean isParked;
    }

    final SimulatedPartition partition;
    final String group;
    final Map<String, String> values;
    boolean isStarted;
    boolean mayBeRedriven;

    private final World world;
    private final QueueSettings settings;
    private final Map<Long, Job> jobs = new HashMap<>();
    private final LetterHistory letters;
    private QueueStatus latest;
    private long checkedOffset;
    private long rejections;

    /** All before it must be finished once the faults have ended. */
    private long goalOffset;

    QueueHistory(SimulatedPartition partition, String group, Map<String, String> values) {
        this.partition = partition;
        this.world = partition.cluster.world;
        this.group = group;
        this.letters = new LetterHistory(partition);
        this.values = values;
        this.settings = QueueSettings.of(values);
        this.latest = QueueStatus.bare(partition.id(), QueueResult.UNAVAILABLE);
    }

    /** Every third lies some seconds after its batch's. */
    static long timestampOf(SimulatedPartition partition, long offset) {
        return partition.history.timestampAt(offset) + (offset % 3 == 0 ? offset * 7919 % 9000 : 0);
    }

    void reopen() {
        goalOffset = Long.MAX_VALUE;
    }

    void close() {
        goalOffset = partition.history.nextOffset();
    }

    boolean isUnderLoad() {
        return goalOffset == Long.MAX_VALUE;
    }

    long latestParked() {
        return latest.parked();
    }

    boolean isConfigured() {
        return catalog().groups().of(group).values().equals(values);
    }

    private Catalog catalog() {
        return partition.cluster.consensus.committed().catalog();
    }

    /** Dead letters wait for as long as their topic is missing or their tenant may store no more, and so does the queue's start. Parking waits for an upgrade. */
    boolean hasWork() {
        boolean isHeldUp =
                Stream.of("doesn't exist", "quota", "suspended", "finalised").anyMatch(latest.problem()::contains);
        return isChecked() && checkedOffset < goalOffset && (isUnderLoad() || !isHeldUp);
    }

    private boolean isChecked() {
        return partition.keepsPromises() && partition.exists();
    }

    String describe() {
        return "%s of %s hasn't finished the offsets before %d: %s".formatted(group, partition, goalOffset, latest);
    }

    private Job job(long offset) {
        return jobs.computeIfAbsent(offset, _ -> new Job());
    }

    private void require(boolean holds, long offset, String otherwise) {
        if (!holds && isChecked()) {
            throw world.violation("in %s, offset %d of %s %s", group, offset, partition, otherwise);
        }
    }

    /** @param askedAt a reply may be slow, so only what was confirmed before its request counts against it */
    Holding onDelivery(long offset, int deliveries, int leaderEpoch, long askedAt) {
        Job job = job(offset);
        long now = world.now();
        world.note(() -> Trace.DETAIL
                + "%s delivers offset %d of %s for time %d".formatted(group, offset, partition, deliveries));
        require(offset < partition.history.nextOffset(), offset, "was delivered before it committed");
        require(
                !settings.readsCommitted() || offset < partition.history.transactions.stableOffset(),
                offset,
                "was delivered before it was stable");
        require(job.finishedAt > askedAt, offset, "was delivered after its acceptance or rejection was confirmed");
        require(
                job.releasedAt > askedAt || now + SLACK >= job.backsOffUntil || (job.isParked && mayBeRedriven),
                offset,
                "was delivered during its back-off");
        require(
                deliveries <= Math.min(settings.maxDeliveries(), job.holdings.size() + 1),
                offset,
                "counts too many deliveries");
        require(
                !settings.delaysDelivery()
                        || !isChecked()
                        || now + SLACK >= timestampOf(partition, offset) * World.MILLI,
                offset,
                "was delivered before its timestamp");
        for (Holding earlier : job.holdings) {
            boolean hasSameLeader = earlier.leaderEpoch == leaderEpoch;
            require(
                    !(hasSameLeader || earlier.epochs == epochs())
                            || earlier.isGivenUp
                            || now + SLACK >= earlier.lockedAt + settings.lockMillis() * World.MILLI,
                    offset,
                    "was delivered while a worker had it locked");
            earlier.isOvertaken |= earlier.leaderEpoch <= leaderEpoch;
            world.reachIf(!hasSameLeader, Situation.MESSAGE_REDELIVERED_BY_A_NEW_LEADER);
        }
        boolean isCurrent = partition.exists()
                && partition.route().clientEpoch(partition.row().epoch()) == leaderEpoch;
        job.mayBeDead |= deliveries == settings.maxDeliveries();
        job.holdings.add(new Holding(offset, leaderEpoch, now, isCurrent ? epochs() : -1));
        job.holdings.getLast().isLast = deliveries == settings.maxDeliveries();
        return job.holdings.getLast();
    }

    /** It changes with any journal's leader, but not with a move. So no move alone may give a locked message to a second worker. */
    private long epochs() {
        return partition.cluster.topology().journals().stream()
                .mapToLong(JournalRow::epoch)
                .sum();
    }

    /** Returns what to do if it is confirmed. */
    Runnable onAcknowledgement(Holding holding, Acknowledgement.Type type) {
        Job job = job(holding.offset);
        long sentAt = world.now();
        boolean wasOvertaken = holding.isOvertaken;
        holding.isGivenUp |= type != Acknowledgement.Type.RENEW;
        job.mayBeAccepted |= type == Acknowledgement.Type.ACCEPT;
        job.mayBeDead |= type == Acknowledgement.Type.REJECT;
        if (type == Acknowledgement.Type.REJECT && !job.mayBeRejected) {
            job.mayBeRejected = true;
            rejections++;
        }
        return () -> {
            require(!wasOvertaken, holding.offset, "was acknowledged under a lock that another worker had taken over");
            switch (type) {
                case ACCEPT, REJECT, GAP -> {
                    require(job.finishedAt == Long.MAX_VALUE, holding.offset, "was finished twice");
                    job.finishedAt = world.now();
                }
                case RELEASE -> {
                    job.releasedAt = world.now();
                    job.isParked = holding.isLast;
                    job.backsOffUntil = sentAt + settings.backoffMillis() * World.MILLI;
                }
                case RENEW -> holding.lockedAt = sentAt;
            }
        };
    }

    void onDeadLetters(List<Long> offsets, Attempt batch) {
        letters.onMade(offsets, batch);
        for (long offset : offsets) {
            require(job(offset).mayBeDead, offset, "got a dead letter without having died");
            job(offset).deadLetters.add(batch);
        }
    }

    void onReset(QueueStatus status) {
        isStarted |= status.result() == QueueResult.OK;
    }

    /** Whatever the queue's start has passed must have ended in one of the promised ways. */
    void onStatus(QueueStatus status) {
        if (status.result() != QueueResult.OK) {
            require(status.result() != QueueResult.NO_QUEUE, checkedOffset, "has no queue any more");
            return;
        }
        latest = status;
        require(status.totals().dropped() <= rejections, checkedOffset, "or another was dropped without a rejection");
        for (; checkedOffset < status.startOffset() && isChecked(); checkedOffset++) {
            Job job = job(checkedOffset);
            boolean hasLetter =
                    job.deadLetters.stream().anyMatch(batch -> batch.committed || !batch.partition.keepsPromises());
            boolean isBuried =
                    job.mayBeDead && (hasLetter || settings.deadLetterTopic().isEmpty());
            require(
                    job.mayBeAccepted || isBuried || checkedOffset < partition.history.startOffset(),
                    checkedOffset,
                    "was lost");
            world.reachIf(hasLetter, Situation.DEAD_LETTER_WRITTEN);
        }
    }
}
