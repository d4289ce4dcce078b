package quire.bench.wire;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** The calls that set a run up. Each waits, and retries on other brokers until its patience runs out. */
public final class Cluster {
    /** Kafka refuses a request that would write more than 10,000 metadata records. */
    private static final int PARTITIONS_PER_CREATE = 2_500;

    public record Topic(String name, int partitions, Duration retention) {}

    private final RequestSender sender;
    private final Duration patience;
    private final AtomicInteger turn = new AtomicInteger();
    private volatile List<InetSocketAddress> addresses;

    public Cluster(RequestSender sender, List<InetSocketAddress> bootstrap, Duration patience) {
        this.sender = sender;
        this.addresses = bootstrap;
        this.patience = patience;
    }

    /** Each in turn. */
    public InetSocketAddress nextBroker() {
        List<InetSocketAddress> known = addresses;
        return known.get(Math.floorMod(turn.getAndIncrement(), known.size()));
    }

    /** Checks that the cluster speaks our versions, and returns its brokers by id. */
    public Map<Integer, InetSocketAddress> discover() {
        var apis = retry(
                        "reach " + addresses,
                        Duration.ofSeconds(10),
                        broker -> sender.call(broker, Versions.greeting(), new ApiVersionsResponseData()))
                .apiKeys();
        for (ApiKeys api : Versions.SPOKEN.keySet()) {
            var offered = apis.find(api.id);
            if (offered == null || offered.maxVersion() < Versions.of(api)) {
                throw new BenchException("the broker lacks %s version %d; Apache Kafka must be 4.1 or later"
                        .formatted(api.name, Versions.of(api)));
            }
        }
        var brokers = brokersOf(metadata(List.of()));
        addresses = List.copyOf(brokers.values());
        return brokers;
    }

    /** Describes the named topics, or all of them if given null. */
    public MetadataResponseData metadata(@Nullable List<String> topics) {
        var request = metadataRequest(topics);
        return retry(
                "read metadata",
                patience,
                broker -> sender.call(broker, request, new MetadataResponseData())
                        .filter(answer -> !answer.brokers().isEmpty()));
    }

    /** Waits until a broker knows them all. */
    public Map<String, Uuid> idsOf(List<String> topics) {
        Map<String, Uuid> ids = new HashMap<>();
        retry(
                        "look topics up",
                        patience,
                        broker -> sender.call(broker, metadataRequest(topics), new MetadataResponseData())
                                .filter(answer -> answer.topics().stream()
                                        .noneMatch(topic -> topic.topicId().equals(Uuid.ZERO_UUID))))
                .topics()
                .forEach(topic -> ids.put(topic.name(), topic.topicId()));
        return ids;
    }

    public static MetadataRequestData metadataRequest(@Nullable List<String> topics) {
        return new MetadataRequestData()
                .setAllowAutoTopicCreation(false)
                .setTopics(
                        topics == null
                                ? null
                                : topics.stream()
                                        .map(name -> new MetadataRequestTopic().setName(name))
                                        .toList());
    }

    public static Map<Integer, InetSocketAddress> brokersOf(MetadataResponseData metadata) {
        Map<Integer, InetSocketAddress> brokers = new TreeMap<>();
        metadata.brokers()
                .forEach(broker -> brokers.put(broker.nodeId(), new InetSocketAddress(broker.host(), broker.port())));
        return brokers;
    }

    /** Creates those of the topics that don't exist, with three replicas, and returns how many that was. */
    public int create(List<Topic> topics) {
        int created = 0;
        for (int from = 0; from < topics.size(); ) {
            Map<String, Topic> batch = new LinkedHashMap<>();
            for (int partitions = 0; from < topics.size() && partitions < PARTITIONS_PER_CREATE; from++) {
                batch.put(topics.get(from).name, topics.get(from));
                partitions += topics.get(from).partitions;
            }
            var fresh = new AtomicInteger();
            retry(
                    "create topics",
                    patience,
                    broker -> sender.call(broker, createRequest(batch.values()), new CreateTopicsResponseData())
                            .filter(answer -> {
                                for (var result : answer.topics()) {
                                    Errors error = Errors.forCode(result.errorCode());
                                    if (error == Errors.NONE || error == Errors.TOPIC_ALREADY_EXISTS) {
                                        batch.remove(result.name());
                                        fresh.addAndGet(error == Errors.NONE ? 1 : 0);
                                    } else {
                                        ErrorCodes.endRunIfFatal(
                                                error,
                                                "create topic " + result.name() + " (" + result.errorMessage() + ")");
                                    }
                                }
                                return batch.isEmpty();
                            }));
            created += fresh.get();
        }
        return created;
    }

    private static CreateTopicsRequestData createRequest(Collection<Topic> topics) {
        var request = new CreateTopicsRequestData().setTimeoutMs(60_000);
        for (Topic topic : topics) {
            var wanted = new CreatableTopic()
                    .setName(topic.name)
                    .setNumPartitions(topic.partitions)
                    .setReplicationFactor((short) 3);
            wanted.configs()
                    .add(new CreatableTopicConfig()
                            .setName("retention.ms")
                            .setValue(Long.toString(topic.retention.toMillis())));
            request.topics().add(wanted);
        }
        return request;
    }

    public long newProducerId() {
        var request =
                new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(Integer.MAX_VALUE);
        return retry(
                        "get a producer id",
                        patience,
                        broker -> sender.call(broker, request, new InitProducerIdResponseData())
                                .filter(answer -> ErrorCodes.succeeded(answer.errorCode(), "get a producer id")))
                .producerId();
    }

    public InetSocketAddress coordinatorOf(String group) {
        return coordinatorOf(group, sender);
    }

    /** Asks on a client's own connections. */
    public InetSocketAddress coordinatorOf(String group, RequestSender client) {
        var request = new FindCoordinatorRequestData().setCoordinatorKeys(List.of(group));
        return retry(
                "find a group's coordinator",
                patience,
                broker -> client.call(broker, request, new FindCoordinatorResponseData())
                        .map(answer -> answer.coordinators().getFirst())
                        .filter(found -> ErrorCodes.succeeded(found.errorCode(), "find the coordinator of " + group))
                        .map(found -> new InetSocketAddress(found.host(), found.port())));
    }

    /** Tries the brokers in turn until one gives an answer. */
    private <T> T retry(String action, Duration limit, Function<InetSocketAddress, Optional<T>> attempt) {
        long deadline = System.nanoTime() + limit.toNanos();
        while (true) {
            Optional<T> answer = attempt.apply(nextBroker());
            if (answer.isPresent()) {
                return answer.get();
            }
            if (System.nanoTime() - deadline > 0) {
                throw new BenchException("could not " + action + " within " + limit.toSeconds() + " s");
            }
            Pause.until(System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(50));
        }
    }
}
