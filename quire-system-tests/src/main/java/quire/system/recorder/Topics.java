package quire.system.recorder;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import quire.system.history.Event.TopicCreated;

/** The recording's topics: quiet ones kept long, hot ones kept seconds, and new ones made while faults strike. */
final class Topics {
    /** How many of the first steady partitions the consumer groups read. */
    static final int GROUP_PARTITIONS = 10;

    private static final int PARTITIONS_PER_TOPIC = 5;
    private static final int HOT_TOPICS = 10;
    private static final int TOPICS_PER_REQUEST = 500;

    private final RecordingSession session;
    private final Admin admin;
    private final long quietRetentionMillis;

    /** Sets this recording's names apart from those of earlier ones in the same cluster. */
    final String run = Long.toString(System.currentTimeMillis() / 1000, Character.MAX_RADIX);

    final List<TopicPartition> quiet;
    final List<TopicPartition> steady;
    final List<TopicPartition> hot;
    final MovingTopics moving;
    final List<TopicPartition> late = new CopyOnWriteArrayList<>();
    final List<TopicPartition> ofGuests = new CopyOnWriteArrayList<>();
    private int lateAttempts;

    Topics(RecordingSession session, Admin admin, RecordedWorkload workload) {
        this.session = session;
        this.admin = admin;
        quietRetentionMillis = workload.quietRetentionMillis;
        // A topic's partitions are born in one journal, and every journal should have one whose stalls are timed.
        int together = Math.min(workload.partitions, GROUP_PARTITIONS);
        int apart = Math.max(0, Math.min(workload.partitions, workload.steadyPartitions) - together);
        int rest = workload.partitions - together - apart;
        quiet = Stream.of(
                        create(
                                "quiet",
                                Math.ceilDiv(together, PARTITIONS_PER_TOPIC),
                                PARTITIONS_PER_TOPIC,
                                quietRetentionMillis),
                        create("apart", apart, 1, quietRetentionMillis),
                        create(
                                "swept",
                                Math.ceilDiv(rest, PARTITIONS_PER_TOPIC),
                                PARTITIONS_PER_TOPIC,
                                quietRetentionMillis))
                .flatMap(List::stream)
                .toList();
        hot = create("hot", HOT_TOPICS, 1, workload.hotRetentionMillis);
        steady = quiet.subList(0, Math.min(quiet.size(), workload.steadyPartitions));
        moving = workload.noMoves ? MovingTopics.NONE : MovingTopics.create(this, workload);
    }

    List<TopicPartition> steadyAndHot() {
        return Stream.concat(hot.stream(), steady.stream()).toList();
    }

    /** Those that only the short-lived producers write to. */
    List<TopicPartition> swept() {
        return Stream.concat(quiet.stream().skip(steady.size()), late.stream()).toList();
    }

    List<TopicPartition> all() {
        return Stream.of(hot, quiet, moving.all(), late).flatMap(List::stream).toList();
    }

    /** Gives the controllers something new to forget. A topic whose creation is not confirmed is never used. */
    void createAnother() {
        String name = "late" + lateAttempts++ + "." + run;
        try {
            admin.createTopics(List.of(topic(name, 1, quietRetentionMillis)), new CreateTopicsOptions().timeoutMs(5000))
                    .all()
                    .get();
            session.history.add(new TopicCreated(session.now(), name, 1, quietRetentionMillis));
            late.add(new TopicPartition(name, 0));
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof RetriableException || e.getCause() instanceof TopicExistsException)) {
                session.history.mishap("creating " + name + " failed with " + e.getCause());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    List<TopicPartition> createForGuests(String tenantPrefix, int size) {
        List<TopicPartition> partitions = create(tenantPrefix, 1, size, quietRetentionMillis);
        ofGuests.addAll(partitions);
        return partitions;
    }

    /** One topic, from which retention takes nothing during a recording. */
    List<TopicPartition> createLasting(String tenant, int size, Map<String, String> settings) {
        String name = tenant + "." + run;
        admin.createTopics(List.of(new NewTopic(name, size, (short) 3).configs(settings)))
                .all()
                .toCompletionStage()
                .toCompletableFuture()
                .join();
        session.history.add(new TopicCreated(session.now(), name, size, -1));
        return IntStream.range(0, size)
                .mapToObj(index -> new TopicPartition(name, index))
                .toList();
    }

    /** Creates and deletes, unrecorded, the first topic with this prefix. */
    void useUp(String tenantPrefix) {
        String name = tenantPrefix + "0." + run;
        admin.createTopics(List.of(topic(name, 1, quietRetentionMillis)))
                .all()
                .toCompletionStage()
                .toCompletableFuture()
                .join();
        admin.deleteTopics(List.of(name))
                .all()
                .toCompletionStage()
                .toCompletableFuture()
                .join();
    }

    static NewTopic topic(String name, int partitions, long retentionMillis) {
        return new NewTopic(name, partitions, (short) 3).configs(Map.of("retention.ms", "" + retentionMillis));
    }

    List<TopicPartition> create(String tenantPrefix, int count, int size, long retentionMillis) {
        List<TopicPartition> partitions = new ArrayList<>();
        for (int first = 0; first < count; first += TOPICS_PER_REQUEST) {
            List<NewTopic> topics = IntStream.range(first, Math.min(count, first + TOPICS_PER_REQUEST))
                    .mapToObj(i -> topic(tenantPrefix + i + "." + run, size, retentionMillis))
                    .toList();
            admin.createTopics(topics)
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
            for (NewTopic topic : topics) {
                session.history.add(new TopicCreated(session.now(), topic.name(), size, retentionMillis));
                IntStream.range(0, size).forEach(i -> partitions.add(new TopicPartition(topic.name(), i)));
            }
        }
        return List.copyOf(partitions);
    }
}
