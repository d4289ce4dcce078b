package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quire.feature.tiering.SimulatedBucket.Fault;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.object.ObjectName;
import quire.model.Outcome;
import quire.model.metadata.Quota;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.Topic;

class ObjectUpkeepTest extends TieringStory {
    ObjectUpkeepTest() {
        super(ofSeconds(2));
    }

    /** Any sooner, the fault would keep the leader from claiming its prefix, and so from uploading at all. */
    private void spoilUploads(Fault fault) {
        await(a.broker().service(BucketService.class)::mayWrite, ofSeconds(5));
        bucket.inject(fault, 1);
    }

    private List<String> retireEverything() {
        orders.fill(100);
        awaitEvicted();
        List<String> objects = objects();
        assertThat(cluster.await(orders.trimVia(orders.leader(), 100))).isEqualTo(Outcome.OK);
        await(() -> objects().isEmpty(), ofSeconds(5));
        return objects;
    }

    @Test
    void deadObjectsAreDeletedOnlyAfterAGrace() {
        List<String> dead = retireEverything();
        cluster.runFor(ofMillis(1800));
        assertThat(bucket.objects().keySet()).containsAll(dead);
        cluster.runFor(ofSeconds(2));
        assertThat(bucket.objects().keySet()).doesNotContainAnyElementsOf(dead);
        assertThat(tiers().storedBytes()).isZero();
    }

    @Test
    void deadObjectsStayLongerWhileAReplicasMapStillNamesThem() {
        c.kill();
        orders.awaitInSync(a, b);
        List<String> dead = retireEverything();
        cluster.runFor(PASS);
        assertThat(bucket.objects().keySet()).containsAll(dead);
        cluster.runFor(PASS.plusSeconds(5));
        assertThat(bucket.objects().keySet()).doesNotContainAnyElementsOf(dead);
    }

    @Test
    void aNewLeaderDeletesWhatTheLastOneRetired() {
        List<String> dead = retireEverything();
        a.restart();
        cluster.runFor(ofSeconds(15));
        assertThat(bucket.objects().keySet()).doesNotContainAnyElementsOf(dead);
    }

    @Test
    void aDeletedTenantIsGoneFromSharedObjectsWithinOnePass() {
        cluster.administer(new TenantCommand.SetQuotas("leaver", Map.of(Quota.GROUPS, 1L)));
        var secrets = neighbour("leaver.secrets", Map.of());
        secrets.produce("top secret").awaitAcknowledged();
        List<String> texts = orders.fill(100);
        awaitEvicted();
        assertThat(watch.objectsHolding("top secret")).isEqualTo(watch.objectsHolding(texts.getFirst()));

        assertThat(cluster.administer(new TenantCommand.Delete("leaver", true)).isOk())
                .isTrue();
        cluster.runFor(PASS.plusSeconds(5));
        assertThat(watch.objectsHolding("top secret")).isEmpty();
        assertThat(orders.consumeAll()).isEqualTo(texts);
    }

    @Test
    void anUploadThatArrivesAfterItsLeaderHasGoneIsSwept() {
        spoilUploads(Fault.LATE_PUT);
        orders.produce("paid").awaitAcknowledged();
        cluster.runFor(ofSeconds(2));
        a.restart();
        cluster.healAndSettle();
        awaitUploaded();
        bucket.deliverLatePuts();
        assertThat(watch.objectsHolding("paid")).hasSizeGreaterThan(1);

        cluster.runFor(PASS.plusSeconds(10));
        assertThat(watch.objectsHolding("paid")).isEqualTo(objects());
    }

    @Test
    void anUploadThatIsStillBeingTriedIsNotTakenForAnOrphan() {
        spoilUploads(Fault.LATE_PUT);
        orders.produce("paid").awaitAcknowledged();
        for (int second = 0; second < PASS.toSeconds() + 10; second++) {
            cluster.runFor(ofSeconds(1));
            bucket.deliverLatePuts();
        }
        assertThat(bucket.objects().keySet().stream()
                        .filter(key -> ObjectName.parse(key).isPresent()))
                .as("no run retires it")
                .hasSize(1);

        bucket.heal();
        awaitEvicted();
        assertThat(orders.consumeAll()).containsExactly("paid");
    }

    @Test
    void objectsOfAnUnknownEpochAndStrangersKeysAreNeverSwept() {
        orders.produce("paid").awaitAcknowledged();
        awaitUploaded();
        ObjectName known = extents().getFirst().place().object();
        List<String> strangers = List.of(
                new ObjectName(known.clusterId(), journal, known.epoch(), known.epochId() + 1, 0).key(),
                known.key() + ".bak");
        strangers.forEach(key -> bucket.objects().put(key, new byte[100]));
        cluster.runFor(PASS.multipliedBy(2));
        assertThat(bucket.objects().keySet()).containsAll(strangers);
    }

    @Test
    void sparsePartitionsExtentsAreJoinedOnce() {
        var returns = neighbour("shop.returns", Map.of());
        List<String> texts = trickle(20, orders, returns);
        assertThat(extents()).hasSize(40);

        cluster.runFor(PASS);
        assertThat(extents()).hasSize(2);
        assertThat(watch.objectsHolding(texts.getFirst())).isEqualTo(objects());
        assertThat(orders.consumeAll()).isEqualTo(texts);
        assertThat(returns.consumeAll()).isEqualTo(texts);

        List<String> merged = objects();
        trickle(10, orders, returns);
        cluster.runFor(PASS);
        assertThat(extents()).hasSize(4);
        assertThat(objects()).containsAll(merged);
    }

    @Test
    void theBucketHoldsLittleMoreThanIsRetainedThoughRetentionsDifferWithinObjects() {
        var brief = neighbour("shop.brief", Map.of(Topic.RETENTION_MS, "30000"));
        var longer = neighbour("shop.longer", Map.of(Topic.RETENTION_MS, "200000"));
        double worst = 0;
        for (int step = 0; step < 1600; step++) {
            brief.produce("b".repeat(1000));
            longer.produce("l".repeat(1000));
            cluster.runFor(ofMillis(250));
            if (step > 800) {
                worst = Math.max(
                        worst,
                        bucket.objects().values().stream()
                                        .mapToDouble(bytes -> bytes.length)
                                        .sum()
                                / tiers().liveBytes());
            }
        }

        assertThat(worst).isLessThan(1.3);
    }
}
