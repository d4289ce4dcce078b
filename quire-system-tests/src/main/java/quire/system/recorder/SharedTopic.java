package quire.system.recorder;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;

/**
 * The one topic on which transactions, a table, a queue and large messages meet. It is compacted only in spells, so that between
 * them its messages reach the bucket and leave the disks, and the next cleaning has to fetch them.
 */
record SharedTopic(RecordingSession session, Admin admin, List<TopicPartition> partitions) {
    static final int LARGEST_BATCH_BYTES = (8 << 20) + 1024;

    private static final int PARTITIONS = 4;
    private static final Duration CYCLE = Duration.ofSeconds(70);
    private static final Duration COMPACTED_SPELL = Duration.ofSeconds(40);

    static SharedTopic create(RecordingSession session, Admin admin, Topics topics) {
        Map<String, String> settings = CompactedLoad.settings(Duration.ofSeconds(2));
        settings.put("max.message.bytes", "" + LARGEST_BATCH_BYTES);
        return new SharedTopic(session, admin, topics.createLasting("shared", PARTITIONS, settings));
    }

    void start() {
        long began = System.nanoTime();
        session.spawn(
                "policy-setter",
                () -> session.every(Duration.ofSeconds(5), () -> {
                    long intoCycle = (System.nanoTime() - began) % CYCLE.toNanos();
                    setPolicy(intoCycle < COMPACTED_SPELL.toNanos() ? "compact" : "delete");
                }));
    }

    private void setPolicy(String policy) {
        var topic = new ConfigResource(
                ConfigResource.Type.TOPIC, partitions.getFirst().topic());
        var change = new AlterConfigOp(new ConfigEntry("cleanup.policy", policy), AlterConfigOp.OpType.SET);
        try {
            admin.incrementalAlterConfigs(Map.of(topic, List.of(change)), new AlterConfigsOptions().timeoutMs(5000))
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof RetriableException)) {
                session.history.mishap("setting the policy of " + topic.name() + " failed with " + e.getCause());
            }
        }
    }
}
