package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quire.feature.tiering.SimulatedBucket;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.state.Tiers;
import quire.partition.JournalState;
import quire.simulator.Blueprint;
import quire.simulator.BucketWatch;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;
import quire.spi.BucketSettings;
import quire.storage.StoreConfig;

/** Three nodes with a bucket, and one journal for all topics. The controllers are three other nodes, so they outlive its faults. */
abstract class TieringStory {
    static final int OBJECT_BYTES = 16 << 10;
    static final Duration UPLOAD = ofSeconds(1);
    static final Duration PASS = UPLOAD.multipliedBy(72);

    final SimulatedCluster cluster;
    final SimulatedBucket bucket;
    final BucketWatch watch;
    final SimulatedPartition orders;
    final int journal;
    final SimulatedNode a;
    final SimulatedNode b;
    final SimulatedNode c;

    TieringStory(Duration local) {
        this(local, StoreConfig::tiny);
    }

    TieringStory(Duration local, IntFunction<StoreConfig> stores) {
        this(SimulatedCluster.withNodes(6).stores(stores), local);
    }

    TieringStory(Blueprint sixNodes, Duration local) {
        cluster = sixNodes.bucket(
                        new BucketSettings(local.toMillis(), UPLOAD.toMillis(), OBJECT_BYTES, 2 << 10, 1 << 20))
                .start();
        bucket = cluster.bucket();
        watch = cluster.bucketWatch();
        orders = cluster.createPartitionOn(
                "shop.orders", Map.of(), cluster.nodes().subList(3, 6));
        journal = orders.journal();
        a = orders.leader();
        b = orders.followers().getFirst();
        c = orders.followers().getLast();
    }

    SimulatedPartition neighbour(String topic, Map<String, String> settings) {
        SimulatedPartition partition = cluster.createTopic(topic, 1, settings).getFirst();
        if (partition.journal() != journal) {
            partition.moveTo(journal);
        }
        return partition;
    }

    JournalState state() {
        return watch.stateAt(cluster.node(cluster.topology().journal(journal).leader()), journal);
    }

    Tiers tiers() {
        return state().machine(Tiers.TYPE);
    }

    List<Extent> extents() {
        return watch.extentsOf(tiers().map());
    }

    List<String> objects() {
        return extents().stream()
                .map(extent -> extent.place().object().key())
                .distinct()
                .toList();
    }

    void await(BooleanSupplier condition, Duration limit) {
        for (Duration end = cluster.elapsed().plus(limit); !condition.getAsBoolean(); cluster.runFor(ofMillis(20))) {
            assertThat(cluster.elapsed())
                    .as("the time by which it should have happened")
                    .isLessThan(end);
        }
    }

    void awaitUploaded() {
        await(
                () -> tiers().liveBytes() == state().retainedBytes()
                        && tiers().proofs().unproven().isEmpty(),
                ofSeconds(10));
    }

    void awaitEvicted() {
        await(() -> state().localBytes() == 0, ofSeconds(30));
    }

    /** One message to each, once an upload. */
    List<String> trickle(int count, SimulatedPartition... partitions) {
        List<String> texts =
                IntStream.range(0, count).mapToObj("%300d"::formatted).toList();
        for (String text : texts) {
            Stream.of(partitions).forEach(partition -> partition.produce(text).awaitAcknowledged());
            cluster.runFor(UPLOAD.plusMillis(200));
        }
        return texts;
    }

    List<String> warnings() {
        return orders.leader().broker().status().warnings();
    }
}
