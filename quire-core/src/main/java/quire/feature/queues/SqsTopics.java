package quire.feature.queues;

import quire.feature.queues.delivery.QueueSettings;
import quire.model.metadata.Catalog;
import quire.model.metadata.SqsSettings;
import quire.model.metadata.Topic;

/** An SQS queue is a topic of one partition with these settings. Its row in that partition has the topic's name for a group. */
public final class SqsTopics {
    public static final String TYPE = "sqs.type";
    public static final String STANDARD = "standard";

    public static final String DEAD_LETTER_TOPIC = SqsSettings.DEAD_LETTER_TOPIC;
    public static final String MAX_RECEIVES = SqsSettings.MAX_RECEIVES;

    private SqsTopics() {}

    public static boolean isQueue(Topic topic) {
        return topic.settings().containsKey(TYPE);
    }

    public static boolean ownsRow(Topic topic, String group) {
        return isQueue(topic) && topic.name().equals(group);
    }

    /** While its dead-letter queue doesn't exist, messages keep coming. */
    static QueueSettings settingsOf(Topic topic, Catalog catalog, boolean delaysDelivery) {
        return topic.settings().get(DEAD_LETTER_TOPIC) instanceof String name
                        && catalog.topic(name) instanceof Topic target
                        && isQueue(target)
                ? QueueSettings.forSqs(Integer.parseInt(topic.settings().get(MAX_RECEIVES)), name, delaysDelivery)
                : QueueSettings.forSqs(QueueSettings.UNLIMITED, "", delaysDelivery);
    }
}
