package quire.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.broker.Broker;
import quire.broker.ServingState;
import quire.kafka.quota.Accounts;
import quire.kafka.quota.ConnectionAllowance;
import quire.kafka.quota.Totals;
import quire.model.Address;
import quire.model.Change;
import quire.model.ChangeSet;
import quire.model.ClusterState;
import quire.model.Member;
import quire.model.NodeInfo;
import quire.model.Tenant;
import quire.model.TenantId;

/** Five nodes' accounts and files, which pass their messages by calling each other. */
class UsageCopiesTest {
    private final ClusterState cluster = new ClusterState();
    private final Map<Integer, Run> running = new ConcurrentHashMap<>();
    private final AtomicInteger messages = new AtomicInteger();
    private final Set<Set<Integer>> cuts = ConcurrentHashMap.newKeySet();
    private final AtomicInteger clock = new AtomicInteger(100);
    private final Path root;
    private long incarnation;

    UsageCopiesTest(@TempDir Path root) {
        this.root = root;
    }

    private final class Run {
        final int id;
        final long disk;
        final Path data;
        final Accounts accounts;
        final UsageCopies copies;
        volatile long since;
        volatile @Nullable Function<byte[], CompletableFuture<byte[]>> keeper;

        Run(int id, long disk) throws IOException {
            this.id = id;
            this.disk = disk;
            data = Files.createDirectories(root.resolve(id + "-" + disk));
            var broker = (Broker)
                    Proxy.newProxyInstance(Broker.class.getClassLoader(), new Class<?>[] {Broker.class}, broker());
            accounts = new Accounts(broker, Runnable::run);
            since = disk;
            copies = new UsageCopies(data, broker, accounts, () -> since, this::beginShare);
        }

        private boolean beginShare() {
            accounts.forgetInherited();
            since = clock.incrementAndGet();
            return true;
        }

        @SuppressWarnings("unchecked")
        private InvocationHandler broker() {
            return (_, method, arguments) -> switch (method.getName()) {
                case "nodeId" -> id;
                case "servingState" -> ServingState.SERVING;
                case "keepUsageWith" -> keeper = (Function<byte[], CompletableFuture<byte[]>>) arguments[0];
                case "copyUsage" -> send((Integer) arguments[0], (byte[]) arguments[1]);
                default -> cluster;
            };
        }

        private CompletableFuture<Optional<byte[]>> send(int node, byte[] message) {
            messages.incrementAndGet();
            Run other = running.get(node);
            var receiver =
                    other == null || !equals(running.get(id)) || cuts.contains(Set.of(id, node)) ? null : other.keeper;
            return receiver == null
                    ? completedFuture(Optional.empty())
                    : receiver.apply(message)
                            .handle((answer, _) -> Optional.<byte[]>ofNullable(answer))
                            .completeOnTimeout(Optional.empty(), 30, TimeUnit.SECONDS);
        }

        Run count(String tenant, int requests) {
            var connection = new ConnectionAllowance(accounts);
            connection.tryConnect(tenant);
            IntStream.range(0, requests).forEach(_ -> connection.chargeRequest(ApiKeys.METADATA, 0, 0));
            return this;
        }
    }

    @BeforeEach
    void startFive() throws IOException {
        commit(new Change.PutTenant(tenant("shop", 1)));
        for (int id = 1; id <= 5; id++) {
            start(new Run(id, 1));
        }
    }

    @AfterEach
    void stopAll() {
        List.copyOf(running.keySet()).forEach(this::kill);
    }

    @Test
    void aShareIsCountedOnceThoughEveryDiskIsLostInTurn() throws IOException {
        node(1).count("shop", 10);
        node(2).count("shop", 5);
        settle();

        for (int id = 1; id <= 5; id++) {
            kill(id);
            start(new Run(id, 2).count("shop", 1));
            settle();
            assertThat(billed("shop")).isEqualTo(15 + id);
        }
    }

    @Test
    void aNodeOnAnOldCopyOfItsDiskCountsOnFromWhatTheOthersKept() throws IOException {
        node(1).count("shop", 100);
        settle();
        kill(1);

        var restored = new Run(1, 1);
        restored.accounts.restore(List.of(new Totals("shop", 1, 0, 0, 40)));
        start(restored.count("shop", 7));
        settle();

        assertThat(billed("shop")).isEqualTo(107);
        assertThat(restored.accounts.usage("shop").requests()).isEqualTo(107);
    }

    @Test
    void soDoesOneThatHasCountedMoreThanTheCopyLacksBeforeItHearsThem() throws IOException {
        node(1).count("shop", 100);
        settle();

        restartOnAnOldDisk(40, 70);
        settle();

        assertThat(billed("shop")).isEqualTo(170);
    }

    @Test
    void andOneThatHearsOnlyStandInsAtFirst() throws IOException {
        node(1).count("shop", 100);
        settle();
        cutOff(1, 2, 3);
        cutOff(4, 2, 3);
        cutOff(5, 2, 3);

        restartOnAnOldDisk(40, 70);
        settle();
        cuts.clear();
        settle();

        assertThat(billed("shop")).isEqualTo(170);
    }

    @Test
    void andOneThatRestartsAgainBeforeItsKeepersAreBack() throws IOException {
        node(1).count("shop", 100);
        settle();
        List.of(1, 2, 3).forEach(this::kill);
        for (int run = 0; run < 2; run++) {
            var restored = new Run(1, 1);
            restored.accounts.restore(List.of(new Totals("shop", 1, 0, 0, 40)));
            start(restored.count("shop", 70));
            settle();
            kill(1);
        }

        start(new Run(2, 1));

        assertThat(billed("shop")).isEqualTo(240);
    }

    @Test
    void aStartWithoutSomeNodeCountsNothingTwiceAndAddsNoShareWhileItIsIdle() throws IOException {
        node(1).count("shop", 100);
        settle();
        kill(5);
        restartOnAnOldDisk(103, 0);
        settle();
        assertThat(node(1).since).isEqualTo(1);
        assertThat(node(1).copies.copy()).isTrue();

        node(1).count("shop", 7);
        settle();
        assertThat(billed("shop")).isEqualTo(110);
        kill(1);
        assertThat(billed("shop")).isEqualTo(110);
    }

    /** The copy has counts in the old share that were then given to a new one. */
    @Test
    @ExpectedToFail(value = "counts are saved before their share is settled", withExceptions = AssertionError.class)
    void aCopyFromTheFirstSecondsOfSuchAStartIsNotBilledTwice() throws IOException {
        kill(5);
        restartOnAnOldDisk(40, 7);
        settle();

        restartOnAnOldDisk(47, 0);
        settle();

        assertThat(billed("shop")).isEqualTo(47);
    }

    /** Its next run takes the 47 for an old state of the share that the others have at 100. */
    @Test
    @ExpectedToFail(value = "counts are saved before their share is settled", withExceptions = AssertionError.class)
    void aNodeOnAnOldDiskThatIsKilledInItsFirstSecondsLosesNothingThatItSaved() throws IOException {
        node(1).count("shop", 100);
        settle();
        kill(1);
        var brief = new Run(1, 1);
        brief.accounts.restore(List.of(new Totals("shop", 1, 0, 0, 40)));
        new UsageKeeper(brief.data, brief.count("shop", 7).accounts, cluster::clusterId).close();

        var next = new Run(1, 1);
        new UsageKeeper(next.data, next.accounts, cluster::clusterId).close();
        start(next);
        settle();

        assertThat(billed("shop")).isEqualTo(107);
    }

    @Test
    @ExpectedToFail(value = "closing the old share takes new files", withExceptions = AssertionError.class)
    void aNodeThatStartsOnAFullDiskWhileAnotherIsAwayHasItsCountsCopied() throws IOException {
        kill(5);
        // Like files that there is no room for, these read as missing and can't be written.
        for (String name : List.of("usage-1-1.0", "usage-1-1.1")) {
            Files.createSymbolicLink(node(1).data.resolve(name), root.resolve("no-room/" + name));
        }
        restartOnAnOldDisk(40, 7);
        settle();

        kill(1);

        assertThat(billed("shop")).isEqualTo(47);
    }

    @Test
    void nothingIsCountedTwiceAcrossRestartsOnTheSameDisk() throws IOException {
        for (int run = 0; run < 3; run++) {
            restartOnAnOldDisk(10 * run, 5);
            settle();
            node(1).count("shop", 5);
            settle();
        }

        assertThat(billed("shop")).isEqualTo(30);
    }

    @Test
    void othersStandInForKeepersThatRunButKeepNothing() {
        cutOff(1, 2, 3);
        node(1).count("shop", 10);
        settle();

        kill(1);

        assertThat(billed("shop")).isEqualTo(10);
    }

    @Test
    void norDoSuchKeepersHoldUpARetiringNode() {
        cutOff(1, 2, 3);
        node(1).count("shop", 10);
        commit(new Change.PutNode(info(1).with(NodeInfo.Duty.DECOMMISSION)));

        settle();

        assertThat(node(1).copies.hasHandedOver()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "it goes on serving, and no other node can hear", withExceptions = AssertionError.class)
    void whatANodeCountedWhileCutOffOutlastsItsDisk() throws IOException {
        cutOff(1, 2, 3, 4, 5);
        node(1).count("shop", 10);
        settle();

        kill(1);
        cuts.clear();
        start(new Run(1, 2));
        settle();

        assertThat(billed("shop")).isEqualTo(10);
    }

    @Test
    @ExpectedToFail(value = "there are three copies, as of a message", withExceptions = AssertionError.class)
    void aShareOutlastsAllThreeOfItsDisks() throws IOException {
        node(1).count("shop", 10);
        settle();

        cutOff(4, 1, 2, 3);
        cutOff(5, 1, 2, 3);
        List.of(1, 2, 3).forEach(this::kill);
        cuts.clear();
        for (int id = 1; id <= 3; id++) {
            start(new Run(id, 2));
        }
        settle();

        assertThat(billed("shop")).isEqualTo(10);
    }

    @Test
    void nodesThatRetireOneAfterAnotherPassOnWhatTheyCountedAndWhatTheyKept() throws IOException {
        start(new Run(6, 1));
        for (int id = 1; id <= 3; id++) {
            Run leaving = node(id).count("shop", 10);
            commit(new Change.PutNode(info(id).with(NodeInfo.Duty.DECOMMISSION)));
            // The first may overlap a round that began before the order.
            leaving.copies.beginRound().join();
            leaving.copies.beginRound().join();
            assertThat(leaving.copies.hasHandedOver()).isTrue();
            kill(id);
            commit(new Change.RemoveNode(id));
        }

        assertThat(billed("shop")).isEqualTo(30);
    }

    @Test
    void aRetiringNodeThatReachesOnlyOneOtherHasNotHandedOver() {
        node(1).count("shop", 10);
        List.of(3, 4, 5).forEach(this::kill);
        commit(new Change.PutNode(info(1).with(NodeInfo.Duty.DECOMMISSION)));

        settle();

        assertThat(node(1).copies.hasHandedOver()).isFalse();
    }

    @Test
    void othersStandInForKeepersThatAreDownAndTheirCopiesOutlastARestart() throws IOException {
        kill(2);
        kill(3);
        node(1).count("shop", 10);
        settle();

        List.of(1, 4, 5).forEach(this::kill);
        start(new Run(5, 1));

        assertThat(billed("shop")).isEqualTo(10);
    }

    @Test
    @ExpectedToFail(value = "no reply waits for its count to be saved", withExceptions = AssertionError.class)
    void whatWasCountedJustBeforeACrashIsBilledToo() {
        // Taken off the network first, so that no round can slip in between.
        Objects.requireNonNull(running.remove(1)).count("shop", 10).copies.close();

        assertThat(billed("shop")).isEqualTo(10);
    }

    @Test
    void copiesThatDifferOnlyInAnAdoptedIdAreNotSentBackAndForth() {
        commit(new Change.PutTenant(tenant("shop", 1).withId(new TenantId(2, 1))));
        var share = new UsageShare(new UsageShare.Id(9, 1), root, node(1).accounts, 0);
        share.keep(List.of(new Totals("shop", 1, 5, 5, 5)));
        long change = share.lastChange();

        share.keep(List.of(new Totals("shop", 2, 5, 5, 5)));

        assertThat(share.lastChange()).isEqualTo(change);
    }

    @Test
    void aLaterTenantOfTheSameNameInheritsNothing() {
        node(1).count("shop", 100);
        settle();

        commit(new Change.PutTenant(tenant("shop", 2)));
        assertThat(billed("shop")).isZero();
        node(1).count("shop", 3);
        settle();

        assertThat(billed("shop")).isEqualTo(3);
    }

    @Test
    void norIsItsLastBillRaisedOnceItIsDeletedToo() {
        node(1).count("shop", 100);
        settle();
        commit(new Change.RemoveTenant("shop"));
        commit(new Change.PutTenant(tenant("shop", 7)));
        node(2).count("shop", 3);
        settle();

        commit(new Change.RemoveTenant("shop"));
        settle();

        assertThat(billed("shop")).isEqualTo(3);
    }

    @Test
    void evenByANodeThatNeverSawIt() {
        node(1).count("shop", 100);
        settle();

        commit(
                new Change.RemoveTenant("shop"),
                new Change.PutTenant(tenant("shop", 7)),
                new Change.RemoveTenant("shop"));
        settle();

        assertThat(billed("shop")).isZero();
    }

    @Test
    void aDeletedTenantsLastBillOutlastsRestartsAmongManyOthers() throws IOException {
        node(1).count("shop", 100);
        settle();
        commit(new Change.RemoveTenant("shop"));

        restartOnAnOldDisk(100, 0);
        countManyOthers();

        assertThat(node(1).accounts.usage("shop").requests()).isEqualTo(100);
        kill(1);
        assertThat(billed("shop")).isEqualTo(100);
    }

    @Test
    @ExpectedToFail(value = "such names must not pile up", withExceptions = AssertionError.class)
    void soDoesThatOfANameThatWasNeverATenantsAndHasNoTopicLeft() {
        node(1).accounts.restore(List.of(new Totals("trial", 0, 0, 0, 100)));

        countManyOthers();

        assertThat(billed("trial")).isEqualTo(100);
    }

    @Test
    void nothingIsSentForDeletedTenants() {
        List<String> names = IntStream.range(0, 100).mapToObj(n -> "t" + n).toList();
        commit(names.stream().map(name -> new Change.PutTenant(tenant(name, 1))).toArray(Change[]::new));
        node(1).accounts
                .restore(
                        names.stream().map(name -> new Totals(name, 1, 1, 2, 3)).toList());
        commit(names.stream().map(Change.RemoveTenant::new).toArray(Change[]::new));
        node(1).accounts
                .restore(names.stream()
                        .map(name -> new Totals("never-" + name, 0, 1, 2, 3))
                        .toList());
        settle();

        messages.set(0);
        settle();

        assertThat(messages).hasValue(0);
    }

    @Test
    void thirtyThousandTenantsAreCopiedAndThenNothingIsSent() {
        List<String> names = IntStream.range(0, 30_000).mapToObj(n -> "t" + n).toList();
        commit(names.stream().map(name -> new Change.PutTenant(tenant(name, 1))).toArray(Change[]::new));
        node(1).accounts
                .restore(
                        names.stream().map(name -> new Totals(name, 1, 1, 2, 3)).toList());
        settle();

        messages.set(0);
        settle();
        assertThat(messages).hasValue(0);
        kill(1);
        assertThat(node(3).copies.held(null))
                .anySatisfy(share -> assertThat(share.tenants()).hasSize(30_000));
    }

    @Test
    void keepersAreOnOtherHostsIfThereAreAny() {
        commit(new Change.PutNode(
                new NodeInfo(info(2).member(), info(1).address(), "", NodeInfo.Liveness.LIVE, NodeInfo.Duty.NORMAL)));

        assertThat(UsageCopies.candidatesFor(1, cluster.topology()))
                .extracting(NodeInfo::id)
                .containsExactly(1, 3, 4, 5, 2);
    }

    private void restartOnAnOldDisk(int saved, int countedAtOnce) throws IOException {
        kill(1);
        var restored = new Run(1, 1);
        restored.accounts.restore(List.of(new Totals("shop", 1, 0, 0, saved)));
        start(restored.count("shop", countedAtOnce));
    }

    private void countManyOthers() {
        for (int other = 0; other < 100; other++) {
            commit(new Change.PutTenant(tenant("t" + other, 1)));
            node(1).count("t" + other, 1);
        }
        settle();
    }

    private void cutOff(int node, int... others) {
        IntStream.of(others).forEach(other -> cuts.add(Set.of(node, other)));
    }

    /** A row takes a round to reach the keepers, one to be passed on, and one for what that brings back. */
    private void settle() {
        for (int round = 0; round < 4; round++) {
            for (Run run : running.values()) {
                run.copies.beginRound().join();
            }
        }
    }

    /** As {@code quire tenant usage} adds up. */
    private long billed(String tenant) {
        Map<List<Long>, Long> latest = new HashMap<>();
        for (Run run : running.values()) {
            latest.merge(
                    List.of((long) run.id, run.since),
                    run.accounts.usage(tenant).requests(),
                    Math::max);
            run.copies
                    .held(tenant)
                    .forEach(share -> share.tenants()
                            .forEach(totals -> latest.merge(
                                    List.of((long) share.node(), share.sinceMillis()), totals.requests(), Math::max)));
        }
        return latest.values().stream().mapToLong(Long::longValue).sum();
    }

    private Run node(int id) {
        return Objects.requireNonNull(running.get(id));
    }

    private NodeInfo info(int id) {
        return Objects.requireNonNull(cluster.topology().node(id));
    }

    private void start(Run run) {
        run.copies.start();
        running.put(run.id, run);
        commit(new Change.PutNode(new NodeInfo(
                new Member(run.id, ++incarnation, run.disk),
                new Address("host" + run.id, 9092),
                "",
                NodeInfo.Liveness.LIVE,
                NodeInfo.Duty.NORMAL)));
    }

    private void kill(int id) {
        Run run = node(id);
        running.remove(id);
        commit(new Change.PutNode(info(id).with(NodeInfo.Liveness.FENCED)));
        // Waits for what it is writing.
        run.copies.beginRound().join();
        run.copies.close();
    }

    private static Tenant tenant(String name, long id) {
        return new Tenant(name, List.of(), Map.of()).withId(new TenantId(id, id));
    }

    private void commit(Change... changes) {
        cluster.apply(new ChangeSet(cluster.version() + 1, List.of(changes)), ClusterState.Observer.NONE);
    }
}
