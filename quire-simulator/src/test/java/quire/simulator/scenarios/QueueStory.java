package quire.simulator.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static quire.model.metadata.JournalKind.QUIET;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import quire.feature.queues.Claim;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueHost;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueResult;
import quire.feature.queues.QueueStatus;
import quire.feature.queues.QueueWorker;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.Timestamps;
import quire.feature.queues.state.Range;
import quire.model.entry.Aborts;
import quire.model.entry.BatchBytes;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.JournalRow;
import quire.model.metadata.TenantId;
import quire.model.metadata.Topic;
import quire.simulator.Blueprint;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedPartition;

/** A partition with three messages, a queue on it, and one worker. */
abstract class QueueStory {
    SimulatedCluster cluster;
    SimulatedPartition jobs;
    QueueWorker worker = new QueueWorker("g", "member");
    LongUnaryOperator timestampAt = _ -> 0;
    int reads;
    int debtMillis;
    int writeDebtMillis;
    long chargedReadBytes;

    QueueStory() {
        startOn(SimulatedCluster.withNodes(4));
    }

    final void startOn(Blueprint blueprint) {
        cluster = blueprint.start();
        jobs = cluster.createPartition("jobs");
        jobs.fill(3);
        assertThat(order("g", 1, QueueOrder.Verb.START).result()).isEqualTo(QueueResult.OK);
    }

    /** A letter's text lists its messages' offsets. */
    final class Host implements QueueHost {
        @Override
        public Executor parser() {
            return Runnable::run;
        }

        @Override
        public long wallMillis() {
            return 1 + cluster.elapsed().toMillis();
        }

        @Override
        public Timestamps timestampsOf(String tenant, long partitionId, List<BatchBytes> batches, long fromOffset) {
            var timestamps = new Timestamps();
            LongStream.range(fromOffset, batches.getLast().endOffset())
                    .forEach(offset -> timestamps.add(offset, timestampAt.applyAsLong(offset)));
            reads++;
            return timestamps;
        }

        @Override
        public QueueHost.Letters deadLettersOf(
                List<BatchBytes> batches, List<Range> dying, Aborts aborts, QueueHost.Postmark postmark) {
            long end = batches.getLast().endOffset();
            List<Range> copied = dying.stream()
                    .filter(range -> range.from() < end)
                    .map(range -> range.between(range.from(), Math.min(end, range.to())))
                    .toList();
            String text = copied.stream()
                    .map(range -> range.from() + "-" + range.to())
                    .toList()
                    .toString();
            SimulatedPartition target = cluster.partitions().stream()
                    .filter(each -> each.id() == postmark.target().partitionId(0))
                    .findAny()
                    .orElseThrow();
            return new QueueHost.Letters(target.batchWrittenBy(jobs.leader(), text), copied, end);
        }

        @Override
        public void charge(String tenant, long readBytes, long writtenBytes) {
            chargedReadBytes += readBytes;
        }

        @Override
        public int debtMillis(String tenant) {
            return Math.max(debtMillis, writeDebtMillis);
        }

        @Override
        public int readDebtMillis(String tenant) {
            return debtMillis;
        }
    }

    List<String> takeAndLeave() {
        var passing = new QueueWorker("g", "member");
        List<String> taken = take(passing, 9);
        desk().leave(passing);
        return taken;
    }

    QueueDesk desk() {
        return jobs.leader().broker().service(QueueDesk.class);
    }

    void configure(String name, String value) {
        cluster.administer(new AdminCommand.ConfigureGroup("g", TenantId.NONE, Map.of(name, value), List.of()));
        cluster.await(jobs.leader().broker().sync());
    }

    QueueStatus order(String group, long ticket, QueueOrder.Verb verb) {
        return requireNonNull(cluster.await(desk().order(group, ticket, List.of(new QueueOrder(jobs.id(), verb, 0))))
                .get(jobs.id()));
    }

    QueueStatus describe() {
        return order("g", 0, QueueOrder.Verb.DESCRIBE);
    }

    void retainBriefly() {
        cluster.administer(
                new AdminCommand.ConfigureTopic(jobs.topic().number(), Map.of(Topic.RETENTION_MS, "100"), List.of()));
        cluster.runFor(Duration.ofSeconds(10));
    }

    int quietJournal(boolean hasSameLeader) {
        return cluster.topology().journals().stream()
                .filter(row -> row.kind() == QUIET && row.id() != jobs.journal())
                .filter(row -> (row.leader() == jobs.row().leader()) == hasSameLeader)
                .mapToInt(JournalRow::id)
                .findFirst()
                .orElseThrow();
    }

    Claim.Grant claim(QueueWorker by, int most) {
        var claim = new Claim(List.of(jobs.id()), most, false, 0);
        desk().claim(by, claim);
        return cluster.await(claim.grant());
    }

    /** Each as its offset and its count of deliveries. */
    List<String> take(QueueWorker by, int most) {
        return send(claim(by, most));
    }

    List<String> takeWaiting(QueueWorker by, Duration patience) {
        var claim = new Claim(List.of(jobs.id()), 9, true, 0);
        desk().claim(by, claim);
        cluster.runFor(patience);
        claim.withdraw();
        return send(claim.grant().join());
    }

    void assertThatItComesAfter(Duration end, String delivery) {
        var fresh = new QueueWorker("g", "fresh");
        assertThat(takeWaiting(fresh, end.minus(cluster.elapsed()).minusMillis(200)))
                .isEmpty();
        assertThat(takeWaiting(fresh, Duration.ofSeconds(3))).containsExactly(delivery);
    }

    /** In a new topic, whose leaders may move. Each partition has a worker of its own. */
    Map<SimulatedPartition, QueueWorker> lockAJobInEachOf(int partitions) {
        Map<SimulatedPartition, QueueWorker> holders = new LinkedHashMap<>();
        for (SimulatedPartition partition :
                cluster.createTopic("wide", partitions, Map.of(Topic.LEADER_MOVES, "true"))) {
            jobs = partition;
            jobs.fill(1);
            order("g", 1, QueueOrder.Verb.START);
            holders.put(jobs, new QueueWorker("g", "member " + holders.size()));
            assertThat(take(holders.get(jobs), 1)).containsExactly("0#1");
        }
        return holders;
    }

    static List<String> send(Claim.Grant grant) {
        return grant.loans().stream()
                .filter(loan -> loan.lease().trySend())
                .flatMap(loan -> loan.lease().deliveries().stream())
                .flatMap(run ->
                        LongStream.range(run.from(), run.to()).mapToObj(offset -> offset + "#" + run.deliveries()))
                .toList();
    }

    QueueResult say(long from, long to, Acknowledgement.Type type) {
        return cluster.await(desk().acknowledge(worker, jobs.id(), List.of(new Acknowledgement(from, to, type))));
    }
}
