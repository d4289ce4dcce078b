package quire.admin;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Makes stock Kafka clients that give up as soon as a person who waits for them would. */
public abstract class ClientFactory {
    /** These, with where the cluster is and how to log in. */
    protected abstract Map<String, Object> settings(Map<String, Object> defaults);

    /** Called before {@link NodeCalls} takes in a reply, whose size a tenant may have chosen. It may wait, or refuse by throwing. */
    protected void makeRoomFor(int replyBytes) {}

    /** Tells the names of topics that exist, and that the login may describe. */
    protected Predicate<String> visibleTopics(Admin admin) throws InterruptedException {
        return Answers.await(admin.listTopics().names())::contains;
    }

    public Admin admin() {
        return Admin.create(adminSettings());
    }

    public Map<String, Object> adminSettings() {
        return settings(Map.of("request.timeout.ms", 10_000, "default.api.timeout.ms", 30_000));
    }

    public KafkaProducer<byte[], byte[]> producer() {
        return producer(Map.of());
    }

    public KafkaProducer<byte[], byte[]> producer(Map<String, Object> own) {
        var defaults = new HashMap<>(own);
        defaults.putAll(Map.of("request.timeout.ms", 10_000, "max.block.ms", 15_000, "delivery.timeout.ms", 60_000));
        return new KafkaProducer<>(settings(defaults), new ByteArraySerializer(), new ByteArraySerializer());
    }
}
