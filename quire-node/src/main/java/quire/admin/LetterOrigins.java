package quire.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import quire.kafka.api.queue.DeadLetterHeaders;
import quire.kafka.batch.RecordFields;
import quire.kafka.batch.StoredRecords;
import quire.kafka.names.Namespace;
import quire.model.metadata.Topic;

/**
 * Finds where a group's dead letters came from. A letter may have short names and this login full ones, or the other way round.
 *
 * @param group as this login names it
 */
record LetterOrigins(String group, String fullGroup) {
    private static final Set<String> WANTED = Set.of(
            DeadLetterHeaders.GROUP,
            DeadLetterHeaders.TOPIC,
            DeadLetterHeaders.PARTITION,
            DeadLetterHeaders.TENANT,
            DeadLetterHeaders.ABORTED);

    /** More than any name has. */
    private static final int MAX_TEXT_BYTES = 2048;

    /** @param partition by its full name */
    record Origin(TopicPartition partition, boolean wasAborted) {}

    /** Empty unless the present record is one of the group's letters. */
    Optional<Origin> of(StoredRecords letter) {
        Map<String, String> headers = postmarkOf(letter);
        String namedGroup = headers.getOrDefault(DeadLetterHeaders.GROUP, "");
        String topic = headers.getOrDefault(DeadLetterHeaders.TOPIC, "");
        String partition = headers.getOrDefault(DeadLetterHeaders.PARTITION, "");
        if (!topic.matches("[\\w.-]{1,400}") || !partition.matches("\\d{1,9}")) {
            return Optional.empty();
        }
        return fullNameOf(topic, namedGroup, headers.containsKey(DeadLetterHeaders.TENANT))
                .map(name -> new Origin(
                        new TopicPartition(name, Integer.parseInt(partition)),
                        headers.containsKey(DeadLetterHeaders.ABORTED)));
    }

    private Optional<String> fullNameOf(String topic, String namedGroup, boolean isMarkedShort) {
        Namespace letters = isMarkedShort || !shortNames().contains(namedGroup) ? shortNames() : Namespace.FULL;
        return Optional.of(letters.toFull(topic))
                .filter(_ -> letters.toFull(namedGroup).equals(fullGroup));
    }

    /** Takes this login's names to those of origins, and back. */
    Namespace ownNames() {
        return group.equals(fullGroup) ? Namespace.FULL : shortNames();
    }

    /** Of a topic that was saved in either style. It is taken to be this login's, unless only the other names a known topic. */
    String likelyFullNameOf(String name, Set<String> knownTopics) {
        String own = ownNames().toFull(name);
        return Stream.of(own, name, shortNames().toFull(name))
                .filter(knownTopics::contains)
                .findFirst()
                .orElse(own);
    }

    private Namespace shortNames() {
        return Namespace.shortNamesOf(Topic.tenantOf(fullGroup));
    }

    private static Map<String, String> postmarkOf(StoredRecords letter) {
        Map<String, String> headers = new HashMap<>();
        try {
            RecordFields fields = letter.fields();
            fields.nextField();
            fields.nextField();
            for (int left = fields.headerCount(); left > 0; left--) {
                int nameBytes = fields.nextField();
                String name = nameBytes > DeadLetterHeaders.PREFIX.length() ? text(fields, nameBytes) : "";
                int valueBytes = fields.nextField();
                if (WANTED.contains(name)) {
                    headers.put(name, text(fields, valueBytes));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return headers;
    }

    private static String text(RecordFields field, int length) throws IOException {
        return new String(field.readNBytes(Math.clamp(length, 0, MAX_TEXT_BYTES)), UTF_8);
    }
}
