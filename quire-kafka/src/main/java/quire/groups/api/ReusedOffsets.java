package quire.groups.api;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.Errors;
import quire.broker.Broker;
import quire.broker.EpochEnd;
import quire.groups.coordinator.Futures;
import quire.kafka.FrontEndClock;
import quire.kafka.RequestContext;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.PartitionRef;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/**
 * Release 27be2b82 gave the offsets of an accepted loss to new messages. A group that committed before such a loss would skip those, so
 * it is told to resume where the epoch of its commit ended. Later losses use no offset twice, and need none of this.
 */
public final class ReusedOffsets {
    /** Of the questions between front ends. */
    public static final int KIND = 6;

    private record Doubt(Topic topic, int leader, OffsetFetchResponsePartitions commit, int epoch) {}

    private final Broker broker;
    private final PartitionLocator locator;

    public ReusedOffsets(Broker broker) {
        this.broker = broker;
        this.locator = new PartitionLocator(broker, FrontEndClock.SYSTEM);
    }

    /** Takes the commits as they are stored. Fails, retriably, while a leader that it needs doesn't answer. */
    CompletableFuture<OffsetFetchResponseGroup> moveBack(RequestContext context, OffsetFetchResponseGroup group) {
        if (!broker.cluster().hasAcceptedLoss() || (hasLaterLoss() && !hasMarks(group))) {
            return completedFuture(group);
        }
        boolean asksItself = context.clientSoftware().checksCommitsForTruncation();
        return completedFuture(group)
                .thenComposeAsync(
                        _ -> Futures.each(
                                context, doubtsIn(group, asksItself), doubt -> settle(doubt, context.executor())),
                        context.executor())
                .thenApply(_ -> group);
    }

    /** Commits in its gap must read back as they are. One that bears 27be2b82's mark is at worst moved to the gap's start. */
    private boolean hasLaterLoss() {
        return broker.cluster().acceptedLosses().offsetFloor() != 0;
    }

    private static boolean hasMarks(OffsetFetchResponseGroup group) {
        return group.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .anyMatch(StoredCommits::isMarked);
    }

    private List<Doubt> doubtsIn(OffsetFetchResponseGroup group, boolean asksItself) {
        List<Doubt> doubts = new ArrayList<>();
        for (var offsets : group.topics()) {
            if (locator.topic(offsets.name(), offsets.topicId()) instanceof Topic topic) {
                offsets.partitions().stream()
                        .filter(commit ->
                                commit.committedOffset() > 0 && commit.partitionIndex() < topic.partitionCount())
                        .filter(commit -> !(asksItself && commit.committedLeaderEpoch() > 0))
                        .filter(commit -> !hasLaterLoss() || StoredCommits.isMarked(commit))
                        .forEach(commit -> addIfInDoubt(topic, commit, doubts));
            }
        }
        return doubts;
    }

    private void addIfInDoubt(Topic topic, OffsetFetchResponsePartitions commit, List<Doubt> doubts) {
        Route route = locator.catalog().routeOf(topic, commit.partitionIndex());
        JournalRow row = locator.topology().journal(route.journal());
        // A partition that has moved may have lost messages in any journal.
        int firstSafeEpoch = route.hasMoved()
                ? route.clientEpoch(row.epoch())
                : Math.max(row.lossEpoch(), broker.cluster().lineage().era().number());
        int epoch = StoredCommits.latestEpochRead(commit.committedLeaderEpoch());
        if (epoch > 0 && epoch < firstSafeEpoch) {
            doubts.add(new Doubt(topic, row.leader(), commit, epoch));
        }
    }

    private boolean isAnsweredHere(int leader) {
        return leader == broker.nodeId() || leader == JournalRow.NOBODY;
    }

    private CompletableFuture<Doubt> settle(Doubt doubt, Executor executor) {
        OffsetFetchResponsePartitions commit = doubt.commit();
        return askLeader(doubt, executor)
                .exceptionallyCompose(_ -> Futures.refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS))
                .thenApply(end -> {
                    if (end.offset() < commit.committedOffset()) {
                        commit.setCommittedOffset(end.offset());
                        if (commit.committedLeaderEpoch() > 0) {
                            commit.setCommittedLeaderEpoch(end.epoch());
                        }
                    }
                    return doubt;
                });
    }

    private CompletableFuture<EpochEnd> askLeader(Doubt doubt, Executor executor) {
        long number = doubt.topic().number();
        var partition = PartitionRef.named(doubt.topic().name(), doubt.commit().partitionIndex());
        if (isAnsweredHere(doubt.leader())) {
            return search(number, partition, doubt.epoch(), executor);
        }
        byte[] question = new ByteWriter()
                .int32(KIND)
                .int64(number)
                .string(partition.name())
                .int32(partition.index())
                .int32(doubt.epoch())
                .toArray();
        return broker.askFrontEnd(doubt.leader(), question)
                .thenCompose(answer -> answer.map(ByteReader::new)
                        .map(in -> completedFuture(new EpochEnd(in.int32(), in.int64())))
                        .orElseGet(() -> Futures.refuse(Errors.NOT_LEADER_OR_FOLLOWER)));
    }

    /** @param question read as far as its kind */
    public CompletableFuture<byte[]> answer(ByteReader question, Executor executor) {
        return search(
                        question.int64(),
                        PartitionRef.named(question.string(), question.int32()),
                        question.int32(),
                        executor)
                .thenApply(end ->
                        new ByteWriter().int32(end.epoch()).int64(end.offset()).toArray());
    }

    private CompletableFuture<EpochEnd> search(long topicNumber, PartitionRef partition, int epoch, Executor executor) {
        return locator.confirming()
                .locateForCertain(
                        List.of(new PartitionLocator.Question(partition, PartitionLocator.NO_EPOCH)), executor)
                .thenCompose(found -> found.getFirst() instanceof Location.Here here
                                && here.topic().number() == topicNumber
                        ? here.journal()
                                .findEpochEnd(here.topic(), here.route(), epoch)
                                .thenCompose(end -> locator.isStillHere(here)
                                        ? completedFuture(end)
                                        : Futures.<EpochEnd>refuse(Errors.NOT_LEADER_OR_FOLLOWER))
                        : Futures.refuse(Errors.NOT_LEADER_OR_FOLLOWER));
    }
}
