package quire.model.metadata;

import java.util.HashMap;
import java.util.Map;

/** The settings of an SQS queue's topic that decide when its messages are delivered. */
public final class SqsSettings {
    public static final String DELAY_SECONDS = "sqs.delay.seconds";
    public static final String VISIBILITY_SECONDS = "sqs.visibility.seconds";
    public static final int USUAL_VISIBILITY_SECONDS = 30;

    /** The full name of another queue's topic. It is set together with {@link #MAX_RECEIVES}. */
    public static final String DEAD_LETTER_TOPIC = "sqs.dead.letter.topic";

    public static final String MAX_RECEIVES = "sqs.max.receives";

    /** Of each the greater is safer. The values are those of a queue that doesn't set them. */
    private static final Map<String, Integer> NUMBERS =
            Map.of(DELAY_SECONDS, 0, VISIBILITY_SECONDS, USUAL_VISIBILITY_SECONDS, MAX_RECEIVES, 0);

    private SqsSettings() {}

    /** For two versions of which either may be the later, as {@link GroupSettings#saferWith} is for share groups. */
    public static Map<String, String> changesToBeAsSafe(Map<String, String> ours, Map<String, String> theirs) {
        Map<String, String> changes = new HashMap<>();
        NUMBERS.forEach((name, unset) -> {
            String other = theirs.getOrDefault(name, unset.toString());
            if (Integer.parseInt(other) > Integer.parseInt(ours.getOrDefault(name, unset.toString()))) {
                changes.put(name, other);
            }
        });
        if (!ours.containsKey(DEAD_LETTER_TOPIC) && theirs.get(DEAD_LETTER_TOPIC) instanceof String target) {
            changes.put(DEAD_LETTER_TOPIC, target);
        }
        return changes;
    }
}
