package quire.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.QueueStatus;
import quire.feature.queues.state.Totals;
import quire.http.ApiException;

/**
 * One share group's queues, or one SQS queue, whose topic's name is in place of a group's.
 *
 * @param mostToRedrive see {@link LetterBacklog}. Null unless it was asked for and is known.
 * @param counted false if it has started on no topic. Jobs may wait for it all the same, so its counts of 0 are only lower bounds.
 */
public record QueueReport(
        String group,
        int workers,
        QueueReport.Counts total,
        List<QueueReport.OfPartition> partitions,
        @Nullable Long mostToRedrive,
        boolean sqs,
        boolean counted) {

    /**
     * @param dead all the dead letters so far, redriven or not
     * @param unexamined those of the waiting messages that may turn out to be delayed
     * @param oldestSeconds the age of the oldest unfinished message that isn't delayed, by its timestamp or its arrival; -1 if there is none
     */
    public record Counts(
            long waiting,
            long inFlight,
            long delayed,
            long dying,
            long accepted,
            long dead,
            long dropped,
            long expired,
            long parked,
            long unexamined,
            long oldestSeconds) {
        public static Counts of(List<QueueStatus> queues) {
            ToLongFunction<ToLongFunction<QueueStatus>> sum =
                    field -> queues.stream().mapToLong(field).sum();
            Totals totals = queues.stream().map(QueueStatus::totals).reduce(Totals.NONE, Totals::plus);
            long oldestSeconds = queues.stream()
                    .filter(queue -> queue.oldestTimestamp() > 0)
                    .mapToLong(queue -> Math.max(0, System.currentTimeMillis() - queue.oldestTimestamp()) / 1000)
                    .max()
                    .orElse(-1);
            return new Counts(
                    sum.applyAsLong(QueueStatus::waiting),
                    sum.applyAsLong(QueueStatus::inFlight),
                    sum.applyAsLong(QueueStatus::delayed),
                    sum.applyAsLong(QueueStatus::dying),
                    totals.accepted(),
                    totals.deadLettered(),
                    totals.dropped(),
                    totals.expired(),
                    sum.applyAsLong(QueueStatus::parked),
                    sum.applyAsLong(QueueStatus::unexamined),
                    oldestSeconds);
        }
    }

    public record OfPartition(String topic, int partition, long startOffset, Counts counts, String problem) {}

    public static QueueReport fetch(Admin admin, ClientFactory clients, String group) throws InterruptedException {
        return fetch(admin, clients, List.of(group)).stream().findFirst().orElseThrow(() -> noSuchGroup(group));
    }

    private static ApiException noSuchGroup(String group) {
        return new ApiException(
                ApiException.NOT_FOUND,
                "there is no share group " + group,
                "; `quire queue list` shows those that exist");
    }

    /** The share group of that name, or else the SQS queue. A group that reads nothing hides no such queue. */
    public static QueueReport fetchAny(Admin admin, ClientFactory clients, String name) throws InterruptedException {
        RuntimeException refusal = noSuchGroup(name);
        List<QueueReport> groups = List.of();
        try {
            groups = fetch(admin, clients, List.of(name));
            if (!groups.isEmpty() && groups.getFirst().counted()) {
                return groups.getFirst();
            }
        } catch (GroupAuthorizationException e) {
            refusal = e;
        }
        try (var calls = new GroupCalls(admin, clients)) {
            if (calls.sqsQueues(List.of(name)).get(name) instanceof QueueStatus status) {
                return ofSqs(name, status);
            }
        }
        if (groups.isEmpty()) {
            throw refusal;
        }
        return groups.getFirst();
    }

    public static List<QueueReport> fetchSqs(Admin admin, ClientFactory clients, String prefix)
            throws InterruptedException {
        try (var calls = new GroupCalls(admin, clients)) {
            List<String> names = calls.sqsQueueNames().stream()
                    .filter(name -> name.startsWith(prefix))
                    .toList();
            return calls.sqsQueues(names).entrySet().stream()
                    .map(queue -> ofSqs(queue.getKey(), queue.getValue()))
                    .toList();
        }
    }

    private static QueueReport ofSqs(String name, QueueStatus status) {
        QueueReport report = of(name, 0, Map.of(new TopicPartition(name, 0), status));
        return new QueueReport(name, 0, report.total, report.partitions, null, true, true);
    }

    public QueueReport withLetterBacklog(Admin admin) throws InterruptedException {
        return sqs
                ? this
                : new QueueReport(group, workers, total, partitions, LetterBacklog.of(admin, group), false, counted);
    }

    /** It leaves out those that don't exist. */
    public static List<QueueReport> fetch(Admin admin, ClientFactory clients, List<String> groups)
            throws InterruptedException {
        List<QueueReport> reports = new ArrayList<>();
        try (var calls = new GroupCalls(admin, clients)) {
            for (String group : groups) {
                if (calls.workerCount(group).orElse(null) instanceof Integer workers) {
                    reports.add(of(group, workers, calls.queues(group)));
                }
            }
        }
        return reports;
    }

    private static QueueReport of(String group, int workers, Map<TopicPartition, QueueStatus> queues) {
        List<OfPartition> partitions = new ArrayList<>();
        queues.forEach((name, status) -> partitions.add(new OfPartition(
                name.topic(), name.partition(), status.startOffset(), Counts.of(List.of(status)), status.problem())));
        return new QueueReport(
                group, workers, Counts.of(List.copyOf(queues.values())), partitions, null, false, !queues.isEmpty());
    }
}
