package quire.bench.side;

import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.jspecify.annotations.Nullable;
import quire.bench.wire.BrokerConnection;
import quire.bench.wire.ClientIdentity;
import quire.bench.wire.Cluster;
import quire.bench.wire.RequestSender;

/**
 * Groups of one consumer each, on topics that nobody writes to. Each sends what an idle Java consumer does: long polls to
 * its partitions' leaders, and heartbeats and commits of the same offsets on another connection, to its coordinator. The
 * wait that is recorded is a commit's.
 */
final class IdleGroups extends SideLoad {
    /** The groups join evenly over this time, which also spreads their later requests. */
    private static final Duration JOINING = Duration.ofSeconds(15);

    private static final long METADATA_MAX_AGE_NANOS = TimeUnit.MINUTES.toNanos(5);

    private final int groups;
    private final double classicShare;
    private final long commitNanos;
    private final Map<String, Uuid> topicIds;

    IdleGroups(SideLoads shared, SideOptions options) {
        super(shared);
        groups = options.idleGroups;
        classicShare = options.idleClassicShare;
        commitNanos = options.commitInterval.toNanos();
        List<Cluster.Topic> topics = IntStream.range(0, groups)
                .map(number -> shared.groupNumber(number) % shared.layout.tenants())
                .distinct()
                .mapToObj(this::topicOf)
                .toList();
        shared.cluster.create(topics);
        topicIds = shared.cluster.idsOf(topics.stream().map(Cluster.Topic::name).toList());
        // This makes a new cluster create its offsets topic.
        shared.cluster.coordinatorOf(topicOf(0).name());
    }

    private Cluster.Topic topicOf(int tenant) {
        Cluster.Topic written = shared.layout.topic(tenant);
        return new Cluster.Topic(written.name() + "-idle", written.partitions(), written.retention());
    }

    @Override
    void begin(long measureFrom) {
        long start = System.nanoTime();
        long joiningNanos = Math.min(JOINING.toNanos(), measureFrom - start);
        for (int number = 0; number < groups; number++) {
            var consumer = new IdleConsumer(number);
            long joinAt = start + joiningNanos * number / groups;
            spawn(() -> {
                if (awaitDue(joinAt)) {
                    consumer.run();
                }
            });
        }
    }

    private final class IdleConsumer {
        private final String topic;
        private final String groupId;
        private final boolean isClassic;
        private final EventLoop loop = shared.nextLoop();
        private final @Nullable ClientIdentity identity;
        private final List<EmptyPolls> polls = new ArrayList<>();
        private long lookUpAt;

        IdleConsumer(int inShard) {
            int number = shared.groupNumber(inShard);
            int tenant = number % shared.layout.tenants();
            topic = topicOf(tenant).name();
            groupId = topic + "-group" + number;
            isClassic = (int) ((inShard + 1) * classicShare) > (int) (inShard * classicShare);
            identity = shared.workload.credentials().of(List.of(shared.layout.tenantName(tenant)));
        }

        void run() {
            try (var sender = new RequestSender(loop, identity, shared.workload.requestTimeout)) {
                var client = new GroupClient(IdleGroups.this, sender, ClientIdentity.namesOf(identity), groupId);
                MetadataResponseTopic described = startPolls(client);
                while (running()) {
                    var member =
                            new LoneMember(client, ClientIdentity.namesOf(identity), groupId, described, isClassic);
                    boolean stayed = member.join() && stay(member, client);
                    member.leave();
                    if (!stayed) {
                        backOff();
                    }
                }
            } finally {
                stopPolls();
            }
        }

        /** Until the trial ends. False if it must join again. */
        private boolean stay(LoneMember member, GroupClient client) {
            count("joins", 1);
            long heartbeatAt = System.nanoTime() + member.heartbeatNanos();
            long commitAt = System.nanoTime() + commitNanos;
            while (awaitDue(commitAt - heartbeatAt < 0 ? commitAt : heartbeatAt)) {
                if (commitAt - heartbeatAt < 0) {
                    if (!member.commit()) {
                        return false;
                    }
                    done(commitAt);
                    count("commits", 1);
                    commitAt += commitNanos;
                } else {
                    if (!member.heartbeat()) {
                        return false;
                    }
                    count("heartbeats", 1);
                    heartbeatAt += member.heartbeatNanos();
                }
                if (System.nanoTime() - lookUpAt > 0 || polls.stream().anyMatch(EmptyPolls::hasFailed)) {
                    stopPolls();
                    startPolls(client);
                }
            }
            awaitEnd();
            return true;
        }

        private MetadataResponseTopic startPolls(GroupClient client) {
            MetadataResponseData metadata = client.lookUp(topic, Objects.requireNonNull(topicIds.get(topic)));
            lookUpAt = System.nanoTime() + METADATA_MAX_AGE_NANOS;
            MetadataResponseTopic described = metadata.topics().iterator().next();
            Map<Integer, List<MetadataResponsePartition>> byLeader = new HashMap<>();
            for (MetadataResponsePartition partition : described.partitions()) {
                byLeader.computeIfAbsent(partition.leaderId(), _ -> new ArrayList<>())
                        .add(partition);
            }
            Cluster.brokersOf(metadata).forEach((id, address) -> {
                if (byLeader.get(id) instanceof List<MetadataResponsePartition> led) {
                    var leader = new EmptyPolls(loop, described.topicId(), led, shared.workload);
                    polls.add(leader);
                    leader.start(() -> connect(address));
                }
            });
            return described.setName(topic);
        }

        private BrokerConnection connect(InetSocketAddress node) {
            return new BrokerConnection(
                    loop, node, identity, shared.workload.requestTimeout, _ -> violation("badReplies"));
        }

        private void stopPolls() {
            polls.forEach(each -> count("polls", each.stop()));
            polls.clear();
        }
    }
}
