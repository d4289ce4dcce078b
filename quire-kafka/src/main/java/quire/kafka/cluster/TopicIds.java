package quire.kafka.cluster;

import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;

/** Topics' ids as Kafka's protocol has them. A request gives a topic by name, with a zero id, or else by id alone. */
public final class TopicIds {
    private TopicIds() {}

    public static Uuid of(Topic topic) {
        UUID id = topic.id();
        return new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits());
    }

    public static boolean isGiven(Uuid id) {
        return !id.equals(Uuid.ZERO_UUID);
    }

    /** An id decides which topic is meant, whatever name stands beside it. */
    public static @Nullable String unlessById(@Nullable String name, Uuid id) {
        return isGiven(id) ? null : name;
    }

    /** Whoever's it is. Pass the result through {@link quire.kafka.Caller#see}. */
    public static @Nullable Topic find(Catalog catalog, @Nullable String name, Uuid id) {
        if (isGiven(id)) {
            return catalog.topic(new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits()));
        }
        return name == null ? null : catalog.topic(name);
    }

    /**
     * The random half of a new topic's id. It is negative, so that the id doesn't show how many topics other tenants have made.
     * With a higher one, the id's text could start with a dash, like a tool's option.
     */
    public static long newSalt() {
        return ThreadLocalRandom.current().nextLong(Long.MIN_VALUE, Long.MIN_VALUE / 2);
    }
}
