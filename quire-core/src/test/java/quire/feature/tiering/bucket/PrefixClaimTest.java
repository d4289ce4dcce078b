package quire.feature.tiering.bucket;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.feature.tiering.SimulatedBucket;
import quire.flow.AmpleBudget;
import quire.model.metadata.Address;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Controllers;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Restoration;
import quire.spi.BucketHost;
import quire.spi.BucketSettings;

/** Three nodes of one cluster, whose settings may differ. */
class PrefixClaimTest {
    private static final long CLUSTER = 7;
    private static final Set<Integer> NODES = Set.of(1, 2, 3);

    private final SimulatedBucket store = new SimulatedBucket(new SplittableRandom(1), Runnable::run);
    private final Map<Integer, BucketService> running = new TreeMap<>();
    private final Map<Integer, ClusterRoll.Entry> runs = new TreeMap<>();
    private long lastIncarnation;
    private long uploadMillis = 1000;
    private boolean hasUploads;

    private BucketService start(int node, String prefix, int key) {
        var self = new Member(node, ++lastIncarnation, 1);
        runs.put(node, new ClusterRoll.Entry(OptionalLong.of(self.incarnation()), true));
        var host = new BucketHost(
                store.under(prefix),
                new BucketSettings(1000, uploadMillis, 1 << 20, 1 << 10, 1 << 20),
                Runnable::run,
                new SplittableRandom(2),
                () -> 0,
                () -> new byte[] {(byte) key});
        var service = new BucketService(
                host,
                () -> CLUSTER,
                () -> Restoration.NONE,
                () -> new ClusterRoll(self, Map.copyOf(runs), NODES, 2, 2, hasUploads),
                Runnable::run,
                AmpleBudget.create());
        running.put(node, service);
        run();
        return service;
    }

    private void startAll() {
        IntStream.rangeClosed(1, 3).forEach(node -> start(node, "production/", 1));
        assertThat(running.values())
                .allMatch(node -> node.mayWrite() && node.warnings().isEmpty());
    }

    private List<String> warningsOf(int node) {
        return requireNonNull(running.get(node)).warnings();
    }

    private void run() {
        IntStream.range(0, 200).forEach(_ -> running.values().forEach(BucketService::tick));
    }

    @Test
    void aNodeWithAMistypedPrefixWritesNothingAndSaysWhyEvenIfItStartsFirst() {
        BucketService odd = start(1, "prodution/", 1);
        start(2, "production/", 1);

        assertThat(start(3, "production/", 1).mayWrite()).isTrue();
        assertThat(odd.mayWrite()).isFalse();
        assertThat(odd.warnings()).singleElement().asString().contains("only nodes [1] use this bucket and prefix");
        assertThat(start(1, "production/", 1).mayWrite()).isTrue();
    }

    @Test
    void aStoreThatCallsAbsentKeysForbiddenCanBeClaimed() {
        store.deny(key -> !store.objects().containsKey(key));

        NODES.forEach(node -> start(node, "production/", 1));

        assertThat(running.values()).allMatch(BucketService::mayWrite);
    }

    @Test
    void nodesThatJoinLaterHaveNoSayInWhichPrefixIsTheClusters() {
        var cluster = new ClusterState();
        var seats = NODES.stream()
                .map(node -> new Controllers.Seat(node, new Address("seed", node)))
                .toList();
        cluster.apply(
                new ChangeSet(
                        1,
                        List.of(
                                new Change.PutControllers(new Controllers(seats, 3, List.of())),
                                new Change.PutJournal(new JournalRow(
                                        0,
                                        1,
                                        1,
                                        3,
                                        List.of(3, 4, 5),
                                        List.of(),
                                        JournalRow.NOBODY,
                                        0,
                                        JournalKind.QUIET)))),
                ClusterState.Observer.NONE);

        assertThat(ClusterRoll.of(Member.placeholder(4), cluster, Stream.empty())
                        .electors())
                .isEqualTo(NODES);
    }

    @Test
    void aPrefixThatOneNodeClaimedUnderAnEarlierReleaseIsNotTheClusters() {
        PrefixOwner.claim(store.under("prodution/"), CLUSTER).join();

        assertThat(start(1, "prodution/", 1).mayWrite()).isFalse();
    }

    @Test
    void aClusterThatHasUploadedDoesNotMoveToAnEmptyPrefixEvenIfEveryNodeIsGivenIt() {
        startAll();
        hasUploads = true;

        NODES.forEach(node -> start(node, "prodution/", 1));

        assertThat(running.values())
                .allMatch(node -> !node.mayWrite() && node.warnings().toString().contains("under another prefix"));
    }

    @Test
    void aRunningClusterAnswersAProbeAndNoticesATakeOver() {
        startAll();
        var marks = new NodeMarks(store.under("production/"), CLUSTER);

        marks.ask(8, 1).join();
        run();
        assertThat(marks.list().join().probes()).singleElement().matches(NodeMarks.Probe::isAnswered);

        PrefixOwner.inherit(marks.bucket(), 8).join();
        assertThat(running.values()).allMatch(node -> node.confirmUsable().isCompletedExceptionally());
        run();
        assertThat(running.values())
                .allMatch(node -> !node.mayWrite() && node.warnings().toString().contains("taken over"));
    }

    @Test
    void aNodeWithAnotherKeyIsNamedUntilMostNodesHaveThatKey() {
        startAll();

        BucketService first = start(1, "production/", 2);
        assertThat(first.warnings()).singleElement().asString().contains("another bucket.key");
        assertThat(running.values()).allMatch(node -> !node.hasUsualKey(1) && node.hasUsualKey(2));

        start(2, "production/", 2);
        assertThat(running.values()).allMatch(node -> node.hasUsualKey(1) && !node.hasUsualKey(3));
    }

    @Test
    void aSecondKeyOnHalfOfTheNodesIsNamed() {
        startAll();
        start(3, "production/", 2);
        start(4, "production/", 2);

        assertThat(warningsOf(1)).singleElement().asString().contains("another bucket.key than nodes [3, 4]");
        assertThat(warningsOf(4)).singleElement().asString().contains("another bucket.key than nodes [1, 2]");

        start(2, "production/", 2);
        start(1, "production/", 2);
        assertThat(running.values())
                .allMatch(node -> node.mayWrite() && node.warnings().isEmpty());
    }

    @Test
    void aNodeWithAnotherPeriodIsHealthyAndGoesOnUploading() {
        startAll();
        uploadMillis = 2000;

        BucketService odd = start(3, "production/", 1);

        assertThat(odd.warnings()).isEmpty();
        assertThat(odd.mayWrite()).isTrue();
        assertThat(warningsOf(1)).isEmpty();
    }

    private void copyPrefix() {
        Map.copyOf(store.objects())
                .forEach((key, bytes) -> store.objects().put(key.replace("production/", "copy/"), bytes));
    }

    @Test
    void aClusterMovesToACopyOfItsPrefixAndANodeThatIsLeftBehindWritesNothing() {
        startAll();
        hasUploads = true;
        running.clear();
        copyPrefix();

        BucketService behind = start(3, "production/", 1);
        start(1, "copy/", 1);
        BucketService moved = start(2, "copy/", 1);

        assertThat(behind.mayWrite()).isFalse();
        assertThat(behind.isAstray()).isTrue();
        assertThat(behind.warnings()).singleElement().asString().contains("only nodes [3] use this bucket and prefix");
        assertThat(moved.mayWrite()).isTrue();
        assertThat(moved.isSharedBy(1)).isTrue();
        assertThat(moved.isSharedBy(3)).isFalse();
        assertThat(warningsOf(1)).singleElement().asString().contains("nodes [3] run without");

        start(3, "copy/", 1);
        assertThat(running.values())
                .allMatch(node -> node.isSharedBy(3) && node.warnings().isEmpty());
    }

    @Test
    void nothingIsEvictedWhileHalfOfTheNodesUseACopy() {
        startAll();
        copyPrefix();

        startAll();
        IntStream.rangeClosed(4, 6).forEach(node -> start(node, "copy/", 1));

        running.forEach((id, node) -> assertThat(node.isSharedBy(id)).isFalse());
        assertThat(warningsOf(4)).singleElement().asString().contains("nodes [1, 2, 3] run without");
    }
}
