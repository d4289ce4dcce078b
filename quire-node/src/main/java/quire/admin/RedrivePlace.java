package quire.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * How far redrives have got in one partition of a dead-letter topic. That is one offset, with exceptions for the origins that are behind or
 * ahead of it, and the step that may be half done. It is kept as a committed offset, with the rest in its metadata:
 *
 * <pre>
 * redrive TOPIC-ID [step=PRODUCER,FROM,TO] [full] [TOPIC: PARTITION=OFFSET ...]...
 * </pre>
 *
 * <p>Logins of both styles share it, so its names are full ones, and say so.
 */
final class RedrivePlace {
    /** In place of a partition. */
    private static final int WHOLE_TOPIC = -1;

    /** A commit's metadata may have 4,096, and a step needs some. */
    private static final int MAX_CHARACTERS = 3800;

    private static final String FULL_NAMES = " full ";

    private static final Pattern PART =
            Pattern.compile(" (?:step=(\\d{1,19}),(\\d{1,19}),(\\d{1,19})|([\\w.-]+):|(-?\\d{1,9})=(\\d{1,19}))");

    /** Each origin gets its letters between the two offsets as this producer's only batch. So whoever repeats that writes nothing twice. */
    record Step(long producerId, long from, long to) {}

    @Nullable
    Step step;

    private final String label;
    private final LetterOrigins origins;
    private final NavigableMap<TopicPartition, Long> exceptions = new TreeMap<>(Offsets.ORDER);
    private long offset;

    /** @param saved an offset that something else has committed counts, without exceptions */
    RedrivePlace(
            Uuid topicId,
            @Nullable OffsetAndMetadata saved,
            long startOffset,
            LetterOrigins origins,
            Set<String> knownTopics) {
        this.origins = origins;
        label = "redrive " + topicId;
        if (saved != null && saved.metadata().startsWith(label)) {
            offset = saved.offset();
            parse(saved.metadata().substring(label.length()), knownTopics);
        } else if (saved != null && !saved.metadata().startsWith("redrive ")) {
            offset = saved.offset();
        }
        pass(0, startOffset, Map.of(), Set.of());
    }

    private void parse(String text, Set<String> knownTopics) {
        boolean hasFullNames = text.contains(FULL_NAMES);
        String topic = "";
        for (Matcher part = PART.matcher(text); part.find(); ) {
            if (part.group(1) != null) {
                step = new Step(
                        Long.parseLong(part.group(1)), Long.parseLong(part.group(2)), Long.parseLong(part.group(3)));
            } else if (part.group(4) != null) {
                String name = part.group(4);
                topic = hasFullNames ? name : origins.likelyFullNameOf(name, knownTopics);
            } else {
                exceptions.put(
                        new TopicPartition(topic, Integer.parseInt(part.group(5))), Long.parseLong(part.group(6)));
            }
        }
    }

    /** No origin is owed a letter from before this offset. */
    static long firstOwed(Uuid topicId, @Nullable OffsetAndMetadata saved) {
        if (saved == null || !saved.metadata().startsWith("redrive ")) {
            return saved == null ? 0 : saved.offset();
        }
        String label = "redrive " + topicId;
        return !saved.metadata().startsWith(label)
                ? 0
                : PART.matcher(saved.metadata().substring(label.length()))
                        .results()
                        .filter(part -> part.group(6) != null)
                        .mapToLong(part -> Long.parseLong(part.group(6)))
                        .reduce(saved.offset(), Math::min);
    }

    OffsetAndMetadata toCommit() {
        var text = new StringBuilder(label);
        if (step != null) {
            text.append(" step=" + step.producerId() + "," + step.from() + "," + step.to());
        }
        if (!exceptions.isEmpty()) {
            text.append(FULL_NAMES.stripTrailing());
        }
        String topic = "";
        for (var each : exceptions.entrySet()) {
            if (!topic.equals(each.getKey().topic())) {
                topic = each.getKey().topic();
                text.append(" " + topic + ":");
            }
            text.append(" " + each.getKey().partition() + "=" + each.getValue());
        }
        return new OffsetAndMetadata(offset, text.toString());
    }

    /** No letter from here on has been passed. */
    long offset() {
        return offset;
    }

    /** The origin's letters before this offset have been written back. */
    long offsetOf(TopicPartition origin) {
        return exceptions.getOrDefault(origin, inheritedBy(origin));
    }

    private long inheritedBy(TopicPartition origin) {
        return origin.partition() == WHOLE_TOPIC
                ? offset
                : exceptions.getOrDefault(new TopicPartition(origin.topic(), WHOLE_TOPIC), offset);
    }

    /** Where letters for any of these origins may begin. */
    long firstOwedTo(Set<TopicPartition> origins) {
        return exceptions.isEmpty()
                ? offset
                : origins.stream().mapToLong(this::offsetOf).reduce(offset, Math::min);
    }

    /** The topics whose letters wait for the group to have other queues than these. */
    List<String> awaitedTopics(Set<TopicPartition> queues, Set<String> knownTopics) {
        return awaited(queues, knownTopics).map(TopicPartition::topic).toList();
    }

    /** Gives up the oldest of those until the rest can be saved, so that they stop no redrive. Returns their topics. */
    List<String> shrink(Set<TopicPartition> queues, Set<String> knownTopics) {
        List<String> abandoned = new ArrayList<>();
        while (toCommit().metadata().length() > MAX_CHARACTERS
                && awaited(queues, knownTopics)
                                .min(Comparator.comparingLong(this::offsetOf))
                                .orElse(null)
                        instanceof TopicPartition oldest) {
            exceptions.remove(oldest);
            abandoned.add(oldest.topic());
        }
        return abandoned;
    }

    private Stream<TopicPartition> awaited(Set<TopicPartition> queues, Set<String> knownTopics) {
        return exceptions.keySet().stream()
                .filter(origin -> offsetOf(origin) < inheritedBy(origin) && !queues.contains(origin))
                .filter(origin -> origin.partition() != WHOLE_TOPIC || !knownTopics.contains(origin.topic()));
    }

    void noteWritten(TopicPartition origin, long to) {
        exceptions.put(origin, to);
    }

    /**
     * Moves every origin that stands between two offsets to the second.
     *
     * @param held those that stay behind, each with its first letter
     * @param knownTopics any other topic stays behind as a whole, which takes less room
     */
    void pass(long from, long to, Map<TopicPartition, Long> held, Set<String> knownTopics) {
        exceptions.replaceAll((_, at) -> from <= at && at < to ? to : at);
        offset = Math.max(offset, to);
        held.forEach((origin, first) -> exceptions.merge(
                knownTopics.contains(origin.topic()) || exceptions.containsKey(origin)
                        ? origin
                        : new TopicPartition(origin.topic(), WHOLE_TOPIC),
                first,
                Math::min));
        exceptions.entrySet().removeIf(each -> each.getValue() == inheritedBy(each.getKey()));
    }
}
