package quire.bench.load;

import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.jspecify.annotations.Nullable;
import quire.bench.wire.BenchException;
import quire.bench.wire.Cluster;
import quire.bench.wire.Connection;
import quire.bench.wire.Identity;

/**
 * Finds the leaders of one worker's partitions. It follows a refusal's leader hint at once (KIP-951). Otherwise it asks
 * for the metadata of just the topics concerned, once per retry backoff, and first for those with a write waiting.
 */
final class Router {
    private static final int TOPICS_PER_LOOKUP = 2_000;

    /** After this long another node is asked as well, since the first may be the one that is frozen. */
    private static final long LOOKUP_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    static final class Topic {
        final String name;
        Uuid id = Uuid.ZERO_UUID;
        /** By index; null where another worker has the partition. */
        private final @Nullable WirePartition[] partitions;

        private Topic(Cluster.Topic topic) {
            name = topic.name();
            partitions = new WirePartition[topic.partitions()];
        }
    }

    final EventLoop loop;
    private final Workload workload;
    private final Meter meter;
    private final Map<Integer, InetSocketAddress> nodes;
    private final Map<Integer, Connection> lookupConnections = new HashMap<>();
    private final Map<String, Topic> byName = new HashMap<>();
    private final Map<Uuid, Topic> byId = new HashMap<>();
    private final Set<Topic> urgent = new LinkedHashSet<>();
    private final Set<Topic> stale = new LinkedHashSet<>();
    private long lastLookupNanos = System.nanoTime() - LOOKUP_PATIENCE_NANOS;
    private boolean awaitingLookup;
    private int turn = ThreadLocalRandom.current().nextInt(1_000);

    Router(EventLoop loop, Workload workload, Map<Integer, InetSocketAddress> nodes, Meter meter) {
        this.loop = loop;
        this.workload = workload;
        this.nodes = new TreeMap<>(nodes);
        this.meter = meter;
    }

    WirePartition add(int id, Cluster.Topic ofTopic, int index, WireClient client) {
        Topic topic = byName.computeIfAbsent(ofTopic.name(), _ -> new Topic(ofTopic));
        var partition = new WirePartition(id, topic, index, client);
        topic.partitions[index] = partition;
        stale.add(topic);
        return partition;
    }

    WirePartition partition(Uuid topic, int index) {
        return partition(byId.get(topic), index);
    }

    WirePartition partition(String topic, int index) {
        return partition(byName.get(topic), index);
    }

    private static WirePartition partition(@Nullable Topic topic, int index) {
        WirePartition partition = topic == null || index >= topic.partitions.length ? null : topic.partitions[index];
        if (partition == null) {
            throw new BenchException("a broker answered for a partition that it wasn't asked about");
        }
        return partition;
    }

    Connection connect(int node, @Nullable Identity identity) {
        return new Connection(
                loop, Objects.requireNonNull(nodes.get(node)), identity, workload.requestTimeout, meter::abort);
    }

    void learn(int node, String host, int port) {
        InetSocketAddress known = nodes.get(node);
        if (known == null || known.getPort() != port || !known.getHostString().equals(host)) {
            nodes.put(node, new InetSocketAddress(host, port));
        }
    }

    /** {@code node} refused the partition, perhaps naming a better leader. */
    void refused(WirePartition partition, int node, int hintedLeader, int hintedEpoch) {
        if (hintedLeader != node && hintedEpoch > partition.leaderEpoch && nodes.containsKey(hintedLeader)) {
            partition.leaderEpoch = hintedEpoch;
            partition.client.move(partition, hintedLeader);
        } else {
            lost(partition, node);
        }
    }

    /** {@code node} failed the partition. That is old news if it has moved since. */
    void lost(WirePartition partition, int node) {
        if (partition.leader == node) {
            partition.client.move(partition, WirePartition.NO_LEADER);
            lookUp(partition);
        }
    }

    void lookUp(WirePartition partition) {
        stale.add(partition.topic);
        if (!partition.outbox.isEmpty()) {
            urgent.add(partition.topic);
        }
    }

    void tick(long now) {
        if (stale.isEmpty()
                || now - lastLookupNanos
                        < Math.max(workload.retryBackoff.toNanos(), awaitingLookup ? LOOKUP_PATIENCE_NANOS : 0)) {
            return;
        }
        List<Integer> ids = List.copyOf(nodes.keySet());
        int node = ids.get(turn++ % ids.size());
        Connection connection = lookupConnections.compute(
                node,
                (_, old) -> old == null || old.isClosed()
                        ? connect(node, workload.credentials().shared())
                        : old);
        if (connection.inFlight() > 0) {
            return;
        }
        lastLookupNanos = now;
        awaitingLookup = true;
        List<String> names = Stream.concat(urgent.stream(), stale.stream())
                .distinct()
                .limit(TOPICS_PER_LOOKUP)
                .map(topic -> topic.name)
                .toList();
        connection.send(Cluster.metadataRequest(names), new MetadataResponseData(), this::answered);
    }

    private void answered(@Nullable MetadataResponseData metadata) {
        awaitingLookup = false;
        if (metadata == null) {
            return;
        }
        metadata.brokers().forEach(broker -> learn(broker.nodeId(), broker.host(), broker.port()));
        for (var described : metadata.topics()) {
            Topic topic = byName.get(described.name());
            if (topic == null) {
                continue;
            }
            if (Cluster.succeeded(described.errorCode(), "find topic " + topic.name)) {
                route(topic, described);
            }
            // Those still without a leader go to the back of the queue.
            stale.remove(topic);
            urgent.remove(topic);
            for (WirePartition partition : topic.partitions) {
                if (partition != null && partition.leader == WirePartition.NO_LEADER) {
                    lookUp(partition);
                }
            }
        }
    }

    private void route(Topic topic, MetadataResponseTopic described) {
        if (described.partitions().size() < topic.partitions.length) {
            throw new BenchException("topic " + topic.name + " exists with too few partitions; choose another --topic");
        }
        topic.id = described.topicId();
        byId.put(topic.id, topic);
        for (var state : described.partitions()) {
            WirePartition partition =
                    state.partitionIndex() < topic.partitions.length ? topic.partitions[state.partitionIndex()] : null;
            if (partition != null
                    && state.leaderEpoch() >= partition.leaderEpoch
                    && nodes.containsKey(state.leaderId())) {
                partition.leaderEpoch = state.leaderEpoch();
                partition.client.move(partition, state.leaderId());
            }
        }
    }
}
