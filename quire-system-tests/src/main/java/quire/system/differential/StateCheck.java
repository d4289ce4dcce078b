package quire.system.differential;

import static org.apache.kafka.common.protocol.ApiKeys.*;

import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.ApiKeys;
import quire.system.differential.client.SequenceClient;
import quire.system.differential.client.TopicView;
import quire.system.differential.sequence.RequestStep;

/**
 * Asks for all that a sequence has left behind: topics, settings, every message, groups and their offsets.
 *
 * @param ask compares the two answers, and gives Quire's facts; or none, once the sides have differed
 */
record StateCheck(TopicView topics, Function<RequestStep, Map<String, String>> ask) {
    private static final Pattern LAST_OFFSET = Pattern.compile("\\.\\.(\\d+) ");

    void run() {
        ask(METADATA, 12, "{topics:null}");
        for (String topic : SequenceClient.TOPICS) {
            ask(
                    DESCRIBE_CONFIGS,
                    4,
                    "{resources:[{resourceType:2,resourceName:'%s',configurationKeys:['retention.ms','retention.bytes']}]}",
                    topic);
            for (int partition = 0; partition < topics.partitionCount(topic); partition++) {
                readAll(topic, partition);
            }
        }
        ask(LIST_GROUPS, 5, "{}");
        for (String group : SequenceClient.GROUPS) {
            ask(OFFSET_FETCH, 9, "{groups:[{groupId:'%s',topics:null}]}", group);
            ask(DESCRIBE_GROUPS, 6, "{groups:['%s']}", group);
            ask(CONSUMER_GROUP_DESCRIBE, 1, "{groupIds:['%s']}", group);
        }
    }

    private void readAll(String topic, int partition) {
        String at = "[%s].partitions[%d].".formatted(topic, partition);
        String start = ask(
                        LIST_OFFSETS,
                        6,
                        "{replicaId:-1,topics:[{name:'%s',partitions:[{partitionIndex:%d,timestamp:-2}]}]}",
                        topic,
                        partition)
                .get("topics" + at + "offset");
        for (long offset = start == null ? -1 : Long.parseLong(start); offset >= 0; ) {
            Map<String, String> facts = ask(
                    FETCH,
                    12,
                    "{topics:[{topic:'%s',partitions:[{partition:%d,fetchOffset:%d,partitionMaxBytes:1048576}]}]}",
                    topic,
                    partition,
                    offset);
            String batches = facts.getOrDefault("responses" + at + "records", "");
            String end = facts.get("responses" + at + "highWatermark");
            if (batches.isEmpty() && end != null && Long.parseLong(end) != offset) {
                throw new AssertionError(
                        "neither side gave messages " + offset + " to " + end + ", so the test is blind to them");
            }
            offset = LAST_OFFSET
                    .matcher(batches)
                    .results()
                    .mapToLong(last -> Long.parseLong(last.group(1)) + 1)
                    .max()
                    .orElse(-1);
        }
    }

    private Map<String, String> ask(ApiKeys api, int version, String body, Object... values) {
        return ask.apply(RequestStep.of(api, version, body.formatted(values)));
    }
}
