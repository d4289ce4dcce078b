package quire.system.differential;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import quire.system.differential.client.Fields;
import quire.system.differential.client.Namespace;
import quire.system.differential.client.SequenceClient;
import quire.system.differential.sequence.RequestStep;
import quire.system.differential.service.QuireService;

/**
 * Moves one sequence's partitions among Quire's journals, between its requests. Kafka's stay where they are, so no answer
 * may show that anything has happened.
 */
final class SequenceMover {
    private final QuireService service;
    private final Namespace namespace;
    private final SequenceClient kafka;
    private final SequenceClient quire;
    private final Coverage coverage;
    private final Map<String, Integer> knownCounts = new HashMap<>();

    SequenceMover(
            QuireService service, Namespace namespace, SequenceClient kafka, SequenceClient quire, Coverage coverage) {
        this.service = service;
        this.namespace = namespace;
        this.kafka = kafka;
        this.quire = quire;
        this.coverage = coverage;
    }

    /** A tenant's partitions are born together, but requests that are split among leaders should be compared too. */
    void spreadNewPartitions() {
        for (String topic : SequenceClient.TOPICS) {
            int count = quire.topics().partitionCount(topic);
            int known = Math.min(count, knownCounts.getOrDefault(topic, 0));
            knownCounts.put(topic, count);
            List<Integer> nodes = service.nodes();
            for (int away = 1; away < nodes.size() && known < count; away++) {
                int turn = away;
                List<Integer> some = IntStream.range(known, count)
                        .filter(index -> index % nodes.size() == turn)
                        .boxed()
                        .toList();
                int home = nodes.indexOf(quire.topics().leader(topic, 0));
                move(topic, some, nodes.get((home + away) % nodes.size()), new SplittableRandom(away));
            }
        }
    }

    /**
     * Moves some of the partitions that a request is about, two times in three. The request's text decides, so that a
     * shortened or replayed sequence keeps its moves.
     */
    void moveBefore(RequestStep request) {
        var dice = new SplittableRandom(request.body().toString().hashCode());
        if (!RequestSplitter.goesToLeaders(request) || dice.nextInt(3) == 0) {
            return;
        }
        for (JsonNode named : Fields.topics(request.body())) {
            String topic = Fields.topic(named).asText();
            List<Integer> some = IntStream.range(0, quire.topics().partitionCount(topic))
                    .filter(_ -> dice.nextBoolean())
                    .boxed()
                    .toList();
            List<Integer> nodes = service.nodes();
            move(topic, some, nodes.get(dice.nextInt(nodes.size())), dice);
        }
    }

    private void move(String topic, List<Integer> partitions, int leader, SplittableRandom dice) {
        if (partitions.isEmpty() || !service.canMove()) {
            return;
        }
        // Any change of leader until now was not asked for, and must be noticed as such.
        quire.refreshTopics();
        if (service.move(namespace.qualify(topic), partitions, leader, dice)) {
            coverage.moved(partitions.size());
            quire.topics().expectMove(topic, partitions);
        }
        quire.refreshTopics();
        // A session may hold a partition that has left its node, or an epoch that has passed.
        quire.forgetSessions();
        kafka.forgetSessions();
    }
}
