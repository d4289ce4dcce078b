package quire.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.queues.Claim;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueStatus;
import quire.feature.queues.QueueWorker;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.tiering.SimulatedBucket.Fault;
import quire.feature.tiering.bucket.PrefixOwner;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.read.TierVerifier.Cursor;
import quire.feature.tiering.state.Run;
import quire.feature.tiering.state.TierEntry;
import quire.feature.tiering.state.Tiers;
import quire.feature.tiering.status.TierInspector;
import quire.model.OffsetRange;
import quire.model.Outcome;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.JournalKind;
import quire.model.metadata.Restoration;
import quire.model.metadata.RestoreStep;
import quire.spi.BucketSettings;
import quire.storage.Replica;

/** Backups that are made amid faults, and what a new cluster gets from them. */
class BackupTest {
    private static final BucketSettings SETTINGS = new BucketSettings(500, 300, 16 << 10, 2 << 10, 1 << 20, 12_000);
    private static final Duration LIMIT = ofSeconds(100);

    private final Map<String, NavigableMap<Long, String>> written = new TreeMap<>();

    private static SimulatedCluster start(long seed, int nodes) {
        return SimulatedCluster.withNodes(nodes).seed(seed).bucket(SETTINGS).start();
    }

    private void write(SimulatedPartition partition) {
        var texts = written.computeIfAbsent(partition.topic().name(), _ -> new TreeMap<>());
        String text = "%100s".formatted(partition + " " + texts.size());
        Attempt attempt = partition.produce(text);
        if (attempt.awaitOutcome() == Outcome.OK) {
            texts.put(attempt.awaitAcknowledged(), text);
        }
    }

    private static <T> T await(SimulatedCluster cluster, CompletableFuture<T> future) {
        cluster.runUntil(future::isDone, LIMIT);
        return future.join();
    }

    @Test
    void noTopicIsCreatedDuringARestore() {
        SimulatedCluster cluster = start(1, 3);
        var restoration = new Restoration(true, 0, List.of(new Restoration.Source(1, "old/")), false);
        assertThat(cluster.administer(new RestoreStep.Begin(restoration, List.of(JournalKind.values())))
                        .isOk())
                .isTrue();

        assertThat(cluster.administer(new AdminCommand.CreateTopic("early.bird", 1, Map.of(), 1))
                        .message())
                .contains("is being restored");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void noBackupNamesAnUploadThatHasNotBeenReadBack(int seed) {
        SimulatedCluster old = start(seed, 3);
        SimulatedPartition orders = old.createPartition("shop.orders");
        write(orders);
        old.runFor(ofSeconds(3));
        old.bucketWatch().listen((_, entry) -> {
            if (entry instanceof TierEntry.Tiered tiered) {
                old.bucketWatch().flipBitOf(tiered.extents());
                old.bucket().refuse(key -> ObjectName.parse(key).isPresent());
            }
        });
        write(orders);
        old.runFor(ofSeconds(3));

        assertThat(readAll(restore(old, Long.MAX_VALUE, seed), "shop.orders")).containsOnlyKeys(0L);
    }

    private static SimulatedCluster restore(SimulatedCluster old, long asOfMillis, long seed) {
        return Remains.of(old)
                .restore(-seed, OptionalLong.of(asOfMillis), UnaryOperator.identity())
                .cluster();
    }

    private static SimulatedPartition partition(SimulatedCluster cluster, String topic) {
        return cluster.partitions().stream()
                .filter(each -> each.topic().name().equals(topic))
                .findFirst()
                .orElseThrow();
    }

    private static NavigableMap<Long, String> readAll(SimulatedCluster cluster, String topic) {
        NavigableMap<Long, String> texts = texts(partition(cluster, topic));
        assertThat(cluster.consensus
                        .committed()
                        .mustJump(partition(cluster, topic).route()))
                .isTrue();
        return texts;
    }

    private static NavigableMap<Long, String> texts(SimulatedPartition partition) {
        NavigableMap<Long, String> texts = new TreeMap<>();
        Remains.readAll(partition).forEach((offset, record) -> texts.put(offset, record.text()));
        return texts;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void partitionsThatMovedAmidFaultsComeBackWithAllButTheirLastMessages(int seed) {
        var random = new SplittableRandom(seed);
        SimulatedCluster old = start(seed, 4);
        List<SimulatedPartition> partitions = IntStream.range(0, 4)
                .mapToObj(i -> old.createPartition("tenant" + i + ".orders"))
                .toList();
        Map<String, Map<Long, String>> promised = new TreeMap<>();
        for (int step = 0; step < 330; step++) {
            SimulatedPartition partition = partitions.get(random.nextInt(4));
            write(partition);
            old.runFor(ofMillis(random.nextInt(step < 300 ? 300 : 50)));
            if (random.nextInt(step < 300 ? 20 : 4) == 0) {
                partition.requestMove(random.nextInt(old.topology().journals().size()));
            }
            if (step % 60 == 30 && step < 300) {
                old.bucket().inject(Fault.values()[random.nextInt(Fault.values().length)], 0.3);
                old.node(random.nextInt(4)).kill();
                old.runFor(ofSeconds(4));
            } else if (step % 60 == 0) {
                old.healAndSettle();
                old.runFor(ofSeconds(4));
                written.forEach((topic, texts) -> promised.put(topic, Map.copyOf(texts)));
            }
        }

        SimulatedCluster restored = restore(old, Long.MAX_VALUE, seed);
        promised.forEach((topic, texts) -> {
            NavigableMap<Long, String> read = readAll(restored, topic);
            assertThat(read).containsAllEntriesOf(texts);
            requireNonNull(written.get(topic))
                    .forEach((offset, text) ->
                            assertThat(read.getOrDefault(offset, text)).isEqualTo(text));
        });
    }

    @Test
    void aDeletedTopicCanBeRestoredWhileItsBackupsAreKeptAndIsErasedAfterThat() {
        var settings = new BucketSettings(500, 300, 16 << 10, 2 << 10, 1 << 20, 60_000);
        SimulatedCluster old = SimulatedCluster.withNodes(3).bucket(settings).start();
        SimulatedPartition orders = old.createPartition("shop.orders");
        IntStream.range(0, 20).forEach(_ -> write(orders));
        old.runFor(ofSeconds(3));
        long beforeDeletion = old.wallMillis();
        old.administer(new AdminCommand.DeleteTopic(orders.topic().number()));

        old.runFor(ofSeconds(55));
        assertThat(readAll(restore(old, beforeDeletion, 1), "shop.orders"))
                .isEqualTo(written.get("shop.orders"))
                .hasSize(20);
        old.runFor(ofSeconds(60));
        assertThat(old.bucketWatch().objectsHolding("shop.orders-0")).isEmpty();
    }

    @Test
    void aCompactedTopicIsCopiedOnceAndItsCopyIsErasedWithIt() {
        SimulatedCluster old = start(1, 3);
        SimulatedPartition prices = old.createTopic(
                        "shop.prices", 1, Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", "3600000"))
                .getFirst();
        for (int i = 0; i < 3; i++) {
            write(prices);
            old.runFor(ofSeconds(1));
        }
        assertThat(old.bucketWatch().objectsHolding("shop.prices-0 0")).hasSize(1);
        assertThat(readAll(restore(old, Long.MAX_VALUE, 1), "shop.prices"))
                .isEqualTo(written.get("shop.prices"))
                .hasSize(3);

        old.administer(new AdminCommand.DeleteTopic(prices.topic().number()));
        old.runFor(ofSeconds(20));
        assertThat(old.bucketWatch().objectsHolding("shop.prices-0")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCompactedPartitionThatIsCleanedAndMovedBetweenTwoBackupsKeepsItsOldKeys(boolean movesFirst) {
        var settings = new BucketSettings(500, 10_000, 16 << 10, 2 << 10, 1 << 20, 600_000);
        SimulatedCluster old = SimulatedCluster.withNodes(3).bucket(settings).start();
        SimulatedPartition prices = old.createTopic(
                        "shop.prices", 1, Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", "3600000"))
                .getFirst();
        SimulatedPartition elsewhere = old.createPartition("shop.orders");
        Stream.of("tea=1", "tea=2", "jam=3")
                .forEach(text -> prices.produce(text).awaitAcknowledged());
        old.runFor(ofSeconds(25));
        // The backups of the journal that cleans it stop here.
        String stalled = "/" + (movesFirst ? elsewhere : prices).journal() + "/";

        old.bucket().refuse(key -> key.startsWith("backup/") && key.contains(stalled));

        if (movesFirst) {
            prices.moveTo(elsewhere.journal());
        }
        old.administer(new AdminCommand.ConfigureTopic(
                prices.topic().number(),
                Map.of("min.compaction.lag.ms", "0", "max.compaction.lag.ms", "10"),
                List.of()));
        old.runUntil(() -> prices.history.cleaning.cleanedEnd() > 0, ofSeconds(5));
        prices.moveTo(elsewhere.journal());

        old.runFor(ofSeconds(25));

        assertThat(readAll(restore(old, Long.MAX_VALUE, 1), "shop.prices").values())
                .contains("tea=2", "jam=3");
    }

    @Test
    void aCompactedPartitionIsRestoredFromAJournalThatIsYoungerThanTheCatalogsBackup() {
        var settings = new BucketSettings(500, 300, 16 << 10, 2 << 10, 1 << 20, 600_000);
        SimulatedCluster old = SimulatedCluster.withNodes(3).bucket(settings).start();
        SimulatedPartition prices = old.createTopic(
                        "shop.prices", 1, Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", "3600000"))
                .getFirst();
        Stream.of("tea=1", "tea=2", "jam=3")
                .forEach(text -> prices.produce(text).awaitAcknowledged());
        old.runFor(ofSeconds(3));
        old.bucket().refuse(key -> key.contains("/catalog/"));
        int young = old.topology().journals().size();
        old.addNode();
        old.healAndSettle();
        old.createTopic("shop.orders", 8, Map.of());
        old.runUntil(() -> old.topology().journals().size() > young, LIMIT);

        prices.moveTo(young);
        old.administer(new AdminCommand.ConfigureTopic(
                prices.topic().number(),
                Map.of("min.compaction.lag.ms", "0", "max.compaction.lag.ms", "10"),
                List.of()));
        old.runUntil(() -> prices.history.cleaning.cleanedEnd() > 0, LIMIT);
        old.runFor(ofSeconds(25));

        assertThat(readAll(restore(old, Long.MAX_VALUE, 1), "shop.prices").values())
                .contains("tea=2", "jam=3");
    }

    @Test
    void aCompactedPartitionThatStartsWithinABatchIsNotCopiedAgainAndAgain() {
        SimulatedCluster cluster = start(1, 3);
        SimulatedPartition prices = cluster.createTopic(
                        "shop.prices",
                        1,
                        Map.of("cleanup.policy", "compact,delete", "min.compaction.lag.ms", "3600000"))
                .getFirst();
        prices.produce(new Attempt.Content("tea=1", 3, -1, -1)).awaitAcknowledged();
        assertThat(await(cluster, prices.trimVia(prices.leader(), 1))).isEqualTo(Outcome.OK);
        cluster.runFor(ofSeconds(60));
        List<String> copies = cluster.bucketWatch().objectsHolding("tea=1");

        cluster.runFor(ofSeconds(30));

        assertThat(cluster.bucketWatch().objectsHolding("tea=1"))
                .isEqualTo(copies)
                .hasSize(1);
    }

    @Test
    void aReadThatReachesASealedPieceAfterItWasFreedFailsInsteadOfComingBackEmpty() {
        SimulatedCluster cluster = start(1, 3);
        SimulatedPartition prices = cluster.createTopic(
                        "shop.prices",
                        1,
                        Map.of("cleanup.policy", "compact,delete", "min.compaction.lag.ms", "3600000"))
                .getFirst();
        prices.fill(3);
        SimulatedNode leader = prices.leader();
        var route = prices.route();
        var led = requireNonNull(prices.ledBy(leader));
        prices.moveTo(cluster.createPartition("shop.orders").journal());
        await(cluster, prices.trimVia(prices.leader(), 2));
        cluster.runUntil(
                () -> cluster.bucketWatch().stateAt(leader, route.journal()).startOffset(route.pieceId()) == 2, LIMIT);

        assertThatThrownBy(() -> await(cluster, led.read(prices.topic(), route, 0, 1 << 20)))
                .hasCauseInstanceOf(IOException.class);
    }

    @Test
    void aRebuiltMapLeavesOutTheMessagesThatCameAfterTheRestoredBackup() throws IOException {
        SimulatedCluster old = SimulatedCluster.withNodes(3)
                .bucket(new BucketSettings(60_000, 300, 16 << 10, 2 << 10, 1 << 20, 60_000))
                .start();
        SimulatedPartition orders = old.createPartition("shop.orders");
        write(orders);
        old.runFor(ofSeconds(2));
        long asOfMillis = old.wallMillis();
        write(orders);
        // As a merge would leave them.
        Replica replica = requireNonNull(orders.leader().process()).store.replica(orders.journal());
        var merged = new ObjectWriter(
                new ObjectName(
                        old.blueprint.clusterId, orders.journal(), orders.row().epoch(), 1, 1000),
                2 << 10);
        PieceKey piece = PieceKey.of(requireNonNull(replica.state().partition(orders.id())));
        replica.read(new OffsetRange(orders.id(), 0, 2), 1 << 20).forEach(batch -> merged.add(piece, batch));
        old.await(merged.finish().object().upload(old.bucket()));
        SimulatedCluster restored = restore(old, asOfMillis, 1);

        List<Run> runs = restored.bucketWatch()
                .stateAt(restored.node(0), orders.journal())
                .machine(Tiers.TYPE)
                .map()
                .runs();
        assertThat(restored.bucket()
                        .objects()
                        .keySet()
                        .removeIf(key -> key.endsWith(runs.getFirst().object().key())))
                .isTrue();

        assertThat(readAll(restored, "shop.orders")).containsOnlyKeys(0L);
    }

    @Test
    void aRestoredQueueKeepsItsProgressAndForgetsTheMessagesThatWereNotUploaded() {
        var settings = new BucketSettings(500, 10_000, 16 << 10, 2 << 10, 1 << 20, 600_000);
        SimulatedCluster old = SimulatedCluster.withNodes(3).bucket(settings).start();
        SimulatedPartition jobs = old.createPartition("shop.jobs");
        order(jobs, QueueOrder.Verb.START);
        jobs.fill(4);
        old.runFor(ofSeconds(15));
        jobs.fill(4);
        var worker = new QueueWorker("g", "member");
        assertThat(take(jobs, worker)).hasSize(8);
        old.await(desk(jobs)
                .acknowledge(
                        worker,
                        jobs.id(),
                        List.of(
                                new Acknowledgement(0, 2, Acknowledgement.Type.ACCEPT),
                                        new Acknowledgement(2, 3, Acknowledgement.Type.RELEASE),
                                new Acknowledgement(3, 5, Acknowledgement.Type.ACCEPT),
                                        new Acknowledgement(5, 8, Acknowledgement.Type.RELEASE))));
        old.runFor(ofSeconds(7));

        SimulatedPartition restored = partition(restore(old, Long.MAX_VALUE, 1), "shop.jobs");

        assertThat(texts(restored)).containsOnlyKeys(0L, 1L, 2L, 3L);
        assertThat(order(restored, QueueOrder.Verb.DESCRIBE).unfinished()).isEqualTo(1);
        assertThat(take(restored, new QueueWorker("g", "member"))).containsExactly("2#2");
    }

    private static QueueDesk desk(SimulatedPartition jobs) {
        return jobs.leader().broker().service(QueueDesk.class);
    }

    private static QueueStatus order(SimulatedPartition jobs, QueueOrder.Verb verb) {
        jobs.cluster.runUntil(jobs::isServed, LIMIT);
        return requireNonNull(jobs.cluster
                .await(desk(jobs).order("g", 1, List.of(new QueueOrder(jobs.id(), verb, 0))))
                .get(jobs.id()));
    }

    /** Each as its offset and its count of deliveries. */
    private static List<String> take(SimulatedPartition jobs, QueueWorker worker) {
        // A message that is in the bucket is lent only once that has answered, which the first claim has it do.
        List<String> local = takeWithoutWaiting(jobs, worker);
        if (!local.isEmpty()) {
            return local;
        }
        jobs.cluster.runFor(ofMillis(500));
        return takeWithoutWaiting(jobs, worker);
    }

    private static List<String> takeWithoutWaiting(SimulatedPartition jobs, QueueWorker worker) {
        var claim = new Claim(List.of(jobs.id()), 100, false, 0);
        desk(jobs).claim(worker, claim);
        return jobs.cluster.await(claim.grant()).loans().stream()
                .filter(loan -> loan.lease().trySend())
                .flatMap(loan -> loan.lease().deliveries().stream())
                .flatMap(run ->
                        LongStream.range(run.from(), run.to()).mapToObj(offset -> offset + "#" + run.deliveries()))
                .toList();
    }

    @Test
    void billsSurviveTwoRestoresInARow() {
        SimulatedCluster first = start(1, 3);
        first.createPartition("shop.orders").fill(10);
        first.runFor(ofSeconds(3));
        SimulatedCluster second = restore(first, Long.MAX_VALUE, 1);
        second.runFor(ofSeconds(3));

        assertThat(Bills.of(restore(second, Long.MAX_VALUE, 2)))
                .isEqualTo(Bills.of(first))
                .containsKey("shop");
    }

    @Test
    void aRestoredClusterRebuildsALostMapFromItsPredecessorsObjects() {
        SimulatedCluster old = start(1, 3);
        SimulatedPartition orders = old.createPartition("shop.orders");
        IntStream.range(0, 20).forEach(_ -> write(orders));
        old.runFor(ofSeconds(3));
        List<Run> runs = old.bucketWatch()
                .stateAt(orders.leader(), orders.journal())
                .machine(Tiers.TYPE)
                .map()
                .runs();
        assertThat(runs).isNotEmpty();
        runs.forEach(run -> old.bucket().objects().remove(run.object().key()));

        assertThat(readAll(restore(old, Long.MAX_VALUE, 1), "shop.orders")).isEqualTo(written.get("shop.orders"));
    }

    @Test
    void aDeletedTopicIsErasedFromBothOldPrefixesOnlyOnceTheyAreTakenOver() {
        SimulatedCluster first = start(1, 3);
        SimulatedPartition orders = first.createPartition("shop.orders");
        SimulatedPartition secrets = first.createPartition("shop.secrets");
        secrets.moveTo(orders.journal());
        write(orders);
        write(secrets);
        first.runFor(ofSeconds(3));
        assertThat(first.bucketWatch().objectsHolding("shop.secrets-0"))
                .isEqualTo(first.bucketWatch().objectsHolding("shop.orders-0"));
        SimulatedCluster second = restore(first, Long.MAX_VALUE, 1);
        second.runFor(ofSeconds(3));
        SimulatedCluster third = restore(second, Long.MAX_VALUE, 2);

        third.administer(new AdminCommand.DeleteTopic(secrets.topic().number()));
        third.runFor(ofSeconds(60));
        assertThat(third.bucket().objects().keySet())
                .containsAll(Remains.of(second).objects().keySet());

        Remains.takeOver(third);
        third.runFor(ofSeconds(60));
        assertThat(third.bucketWatch().objectsHolding("shop.secrets-0")).isEmpty();
        assertThat(readAll(restore(third, Long.MAX_VALUE, 3), "shop.orders")).isEqualTo(written.get("shop.orders"));
    }

    @Test
    void aPrefixIsTakenOverOnlyFromASilentClusterAndOnlyOnce() {
        var settings = new BucketSettings(500, 10_000, 16 << 10, 2 << 10, 1 << 20, 600_000);
        SimulatedCluster old = SimulatedCluster.withNodes(3).bucket(settings).start();
        write(old.createPartition("shop.orders"));
        old.runFor(ofSeconds(11));
        Remains remains = Remains.of(old);
        SimulatedCluster restored = restore(old, Long.MAX_VALUE, 1);
        assertThatThrownBy(() -> Remains.takeOver(restored)).hasMessageContaining("may still be running");

        restored.runFor(ofSeconds(30));
        restored.await(PrefixOwner.inherit(restored.bucket().under(remains.prefix()), 7));
        assertThatThrownBy(() -> Remains.takeOver(restored)).hasMessageContaining("another restored cluster");
        assertThatThrownBy(() -> restored.await(
                        PrefixOwner.claim(restored.bucket().under(remains.prefix()), remains.clusterId())))
                .hasMessageContaining("has been taken over");
    }

    /** The times are in the default proportions, so 288 uploads stand for a day. */
    @Test
    void deletedTopicsThatShareObjectsAndCopiesWithOthersAreGoneFromTheBucketWithinADay() {
        var settings = new BucketSettings(12 * 500, 500, 16 << 10, 2 << 10, 1 << 20, 144 * 500);
        SimulatedCluster cluster =
                SimulatedCluster.withNodes(3).bucket(settings).start();
        List<SimulatedPartition> partitions = Stream.of("leaving", "staying")
                .flatMap(tenant -> Stream.of("delete", "compact")
                        .map(policy -> cluster.createTopic(tenant + "." + policy, 3, Map.of("cleanup.policy", policy))))
                .flatMap(List::stream)
                .toList();
        cluster.runFor(ofSeconds(37));
        partitions.forEach(this::write);
        cluster.runFor(ofSeconds(2));
        assertThat(cluster.bucketWatch().objectsHolding("leaving."))
                .containsAnyElementsOf(cluster.bucketWatch().objectsHolding("staying.compact"))
                .containsAnyElementsOf(cluster.bucketWatch().objectsHolding("staying.delete"));

        Stream.of("leaving.delete", "leaving.compact")
                .forEach(topic -> cluster.administer(new AdminCommand.DeleteTopic(
                        partition(cluster, topic).topic().number())));
        cluster.runFor(ofMillis(288 * settings.uploadMillis()));

        assertThat(cluster.bucketWatch().objectsHolding("leaving.")).isEmpty();
    }

    @Test
    void aRestoreUnderLoadLosesTwoUploadPeriodsAtMostAndSaysSo() {
        var settings = new BucketSettings(3_600_000, 300_000, 1 << 20, 2 << 10, 1 << 20, 43_200_000);
        SimulatedCluster old = SimulatedCluster.withNodes(3).bucket(settings).start();
        SimulatedPartition orders = old.createPartition("shop.orders");
        old.runFor(ofSeconds(2));
        for (int second = 0; second < 890; second += 5) {
            write(orders);
            old.runFor(ofSeconds(5));
        }

        Remains.Restored restored = Remains.of(old).restore(-1, OptionalLong.empty(), UnaryOperator.identity());

        assertThat(old.wallMillis() - restored.completeMillis()).isLessThan(2 * settings.uploadMillis());
        assertThat(readAll(restored.cluster(), "shop.orders")).hasSizeGreaterThanOrEqualTo((890 - 600) / 5);
    }

    @Test
    void anIdleClusterWritesNothingAndKeepsOneBackupOfEachJournal() {
        SimulatedCluster cluster = start(1, 3);
        write(cluster.createPartition("shop.orders"));
        cluster.runFor(ofSeconds(90));
        Set<String> keys = Set.copyOf(cluster.bucket().objects().keySet());
        cluster.runFor(ofSeconds(60));
        assertThat(cluster.bucket().objects().keySet())
                .isEqualTo(keys)
                .filteredOn(key -> key.startsWith("backup/"))
                .hasSize(1 + cluster.topology().journals().size());
    }

    @Test
    void verificationNamesTheOffsetsOfALostObject() {
        SimulatedCluster cluster = start(1, 3);
        SimulatedPartition orders = cluster.createPartition("shop.orders");
        for (int i = 0; i < 3; i++) {
            write(orders);
            cluster.runFor(ofSeconds(2));
        }
        cluster.bucketWatch()
                .spoil(cluster.bucketWatch().objectsHolding("shop.orders-0 1").getFirst(), false);
        var stretch = await(
                        cluster,
                        orders.leader()
                                .broker()
                                .service(TierInspector.class)
                                .verify(orders.journal(), Cursor.START, false))
                .orElseThrow();
        assertThat(stretch.extents()).isEqualTo(3);
        assertThat(stretch.faults())
                .map(fault -> List.of(fault.from(), fault.to()))
                .containsExactly(List.of(1L, 2L));
    }
}
