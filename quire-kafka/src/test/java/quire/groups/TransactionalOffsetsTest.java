package quire.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.GroupsFixture.GROUP;
import static quire.groups.GroupsFixture.TOPIC;
import static quire.groups.GroupsFixture.eventually;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.feature.transactions.coordinator.TransactionDesk;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.protocol.Ruling;
import quire.feature.transactions.protocol.TransactionMessage.Enlisted;
import quire.kafka.InMemoryBroker;
import quire.kafka.ScriptedTransactions;
import quire.kafka.cluster.TopicIds;
import quire.model.Outcome;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Change;
import quire.model.metadata.Quota;

class TransactionalOffsetsTest {
    static final String ID = "acme.payments";
    private static final long UNSTABLE = -2;

    private final GroupsFixture groups = GroupsFixture.inUse();
    private final InMemoryBroker broker = groups.broker;

    /** The fixture's topic has an id as earlier releases made them, with its number in it. */
    @BeforeEach
    void recreateTopicWithAnOpaqueId() {
        broker.change(new Change.RemoveTopic(groups.topic(TOPIC).number()));
        broker.administer(List.of(new AdminCommand.CreateTopic(TOPIC, 4, Map.of(), TopicIds.newSalt())), 0)
                .join();
    }

    @AfterEach
    void close() {
        groups.close();
    }

    @ParameterizedTest
    @CsvSource({"true, 9", "false, 5"})
    void aPendingOffsetOutlivesFailoversAndCountsOnlyIfItsTransactionCommits(boolean commits, long expected) {
        groups.commit(5);
        assertThat(send(1, 1, 9)).isEqualTo(Errors.NONE);
        groups.failOver();
        assertThat(groups.committedOffset()).isEqualTo(5);
        assertThat(stableOffset()).isEqualTo(UNSTABLE);

        end(1, 1, commits);

        assertThat(stableOffset()).isEqualTo(expected);
        groups.failOver();
        assertThat(stableOffset()).isEqualTo(expected);
    }

    @Test
    void aLateEndDoesNotUndoAnOrdinaryCommitEvenOneThatRepeatsTheStoredOffset() {
        groups.commit(5);
        send(1, 1, 9);
        groups.commit(5);
        groups.failOver();

        end(1, 1, true);

        assertThat(stableOffset()).isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({"true, 20", "false, 5"})
    void aPendingOffsetWhoseTombstoneIsLostHasNoPartInItsProducersNextTransaction(boolean commits, long expected) {
        groups.commit(5);
        send(1, 1, 9);
        end(1, 1, false);
        int tombstone = groups.shardBatches().size() - 1;
        groups.failOverWithout(groups.shardBatches(), tombstone);
        broker.transactions.decision = new Decision(1, 0, 1, false);

        eventually(() -> send(1, 2, 20), Errors.NONE::equals);
        groups.failOver();
        end(1, 1, false);
        end(1, 2, commits);

        assertThat(stableOffset()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"true, 20", "false, 5"})
    void aPendingOffsetWhoseTombstoneIsLostDoesNotLendItsOutcomeToOneThatWasSentAfterIt(
            boolean commits, long expected) {
        groups.commit(5);
        broker.transactions.enlisted = CompletableFuture.completedFuture(ScriptedTransactions.granted(1));
        var ofAnotherPartition = request(GROUP, 1, 9);
        ofAnotherPartition.topics().getFirst().partitions().getFirst().setPartitionIndex(1);
        groups.ask(ofAnotherPartition, 5);
        end(1, 1, false);
        int tombstone = groups.shardBatches().size() - 1;
        assertThat(send(1, 2, 20)).isEqualTo(Errors.NONE);
        groups.failOverWithout(groups.shardBatches(), tombstone);

        end(1, 1, false);
        end(1, 2, commits);

        assertThat(stableOffset()).isEqualTo(expected);
        assertThat(new GroupRequests(groups).offsetsOf(GROUP)).containsExactly(expected);
    }

    @Test
    void aPendingOffsetWhoseTombstoneIsLostIsNotCommittedAgain() {
        send(1, 1, 9);
        end(1, 1, true);
        int tombstone = groups.shardBatches().size() - 1;
        groups.commit(50);
        groups.failOverWithout(groups.shardBatches(), tombstone);

        end(1, 1, true);

        assertThat(stableOffset()).isEqualTo(50);
    }

    @ParameterizedTest
    @CsvSource({"true, 9", "false, 5"})
    void aTransactionThatIsOpenAcrossAcceptedDamageKeepsItsIntactOffsets(boolean commits, long expected) {
        groups.commit(5);
        send(1, 1, 9);
        groups.commit(GroupsFixture.commitRequest(TOPIC, 1, 7).setGroupId(groups.neighbour("acme")), 9);
        groups.failOverWithout(groups.shardBatches(), groups.shardBatches().size() - 1);

        end(1, 1, commits);

        assertThat(stableOffset()).isEqualTo(expected);
    }

    @Test
    void aLateEndDoesNotBringADeletedGroupBack() {
        send(1, 1, 9);
        groups.failOver();
        assertThat(new GroupRequests(groups).delete(GROUP)).isEqualTo(Errors.NONE);
        groups.failOver();

        end(1, 1, true);

        assertThat(stableOffset()).isEqualTo(-1);
        assertThat(groups.stats().usedBytes()).isZero();
    }

    @Test
    void aLateEndDoesNotBringADeletedOffsetBack() {
        send(1, 1, 9);
        var deletion = new OffsetDeleteRequestData().setGroupId(GROUP);
        deletion.topics()
                .add(new OffsetDeleteRequestTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(new OffsetDeleteRequestPartition())));
        assertThat(groups.<OffsetDeleteResponseData>ask(deletion, 0).errorCode())
                .isZero();

        end(1, 1, true);

        assertThat(stableOffset()).isEqualTo(-1);
    }

    @Test
    void aFirstOffsetThatIsPendingIsListedAsUnstable() {
        send(1, 1, 9);

        OffsetFetchResponseData all = groups.ask(
                new OffsetFetchRequestData()
                        .setRequireStable(true)
                        .setGroupId(GROUP)
                        .setTopics(null),
                7);

        assertThat(all.topics().getFirst().partitions().getFirst().errorCode())
                .isEqualTo(Errors.UNSTABLE_OFFSET_COMMIT.code());
    }

    @Test
    void aDeletedTenantsPendingOffsetDoesNotReachTheNextTenantOfItsName() {
        broker.putTenant("acme", GroupRequests.login("acme"), Map.of());
        assertThat(send(1, 1, 9)).isEqualTo(Errors.NONE);

        broker.change(new Change.RemoveTenant("acme"));
        broker.putTenant("acme", GroupRequests.login("acme"), Map.of());

        assertThat(stableOffset()).isEqualTo(-1);
        end(1, 1, true);
        groups.failOver();
        assertThat(stableOffset()).isEqualTo(-1);
    }

    @Test
    void aCommitThatItsTransactionsEndHasOvertakenIsRefused() {
        CompletableFuture<Enlisted> late = new CompletableFuture<>();
        broker.transactions.enlisted = late;
        CompletableFuture<Errors> commit = trySend(GROUP, 1, 9);
        end(1, 1, true);

        late.complete(ScriptedTransactions.granted(1));

        assertThat(commit.join()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        assertThat(stableOffset()).isEqualTo(-1);
    }

    @Test
    void aNodeThatIsCutOffSendsItsProducersAway() {
        groups.commit(5);
        broker.transactions.enlisted =
                CompletableFuture.completedFuture(new Enlisted(0, Ruling.NOT_COORDINATOR, 0, 0, Decision.NONE));
        assertThat(trySend(GROUP, 1, 9).exceptionally(Errors::forException).join())
                .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

        broker.confirmed = CompletableFuture.completedFuture(false);

        assertThat(trySend(GROUP, 1, 9).exceptionally(Errors::forException).join())
                .isEqualTo(Errors.NOT_COORDINATOR);
    }

    @Test
    void aPermitFromBeforeTheShardWasLoadedIsRefused() {
        groups.commit(5);
        CompletableFuture<Enlisted> late = new CompletableFuture<>();
        broker.transactions.enlisted = late;
        CompletableFuture<Errors> commit = trySend(GROUP, 1, 9);
        end(1, 1, true);
        groups.failOver();

        late.complete(ScriptedTransactions.granted(1));

        assertThat(commit.join()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    @Test
    void aRepeatedEndLeavesTheProducersNextTransactionOpen() {
        send(1, 1, 9);
        assertThat(send(1, 2, 10)).as("before the first has ended").isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
        end(1, 1, true);
        assertThat(send(1, 2, 10)).isEqualTo(Errors.NONE);

        end(1, 1, true);

        assertThat(groups.committedOffset()).isEqualTo(9);
        assertThat(stableOffset()).isEqualTo(UNSTABLE);
    }

    @Test
    void aDeposedCoordinatorConfirmsNoEnd() {
        broker.confirmed = CompletableFuture.completedFuture(false);

        assertThat(tryEnd(1, 1, true)).isFalse();
    }

    @Test
    void anEndIsNotConfirmedWhileItsGroupIsDeferred() {
        String broken = groups.neighbour("acme");
        assertThat(trySend(broken, 1, 9).join()).isEqualTo(Errors.NONE);
        groups.appendToShard(
                broken,
                MessageUtil.toCoordinatorTypePrefixedBytes(new GroupMetadataKey().setGroup(broken)),
                new byte[] {99, 99});
        groups.failOver();

        assertThat(tryEnd(1, 1, true)).isFalse();
        assertThat(tryEnd(2, 1, true)).as("another producer's").isTrue();

        assertThat(new GroupRequests(groups).delete(broken)).isEqualTo(Errors.NONE);
        assertThat(tryEnd(1, 1, true)).isTrue();
    }

    @Test
    void aTransactionThatItsCoordinatorHasLostIsAskedAboutAndAborted() {
        groups.commit(5);
        send(1, 1, 9);

        broker.transactions.decision = new Decision(1, 0, 1, false);

        eventually(this::stableOffset, offset -> offset == 5);
    }

    @Test
    void theLatestCommittedOffsetWinsThroughCompactionsFailoversAndFailedWrites() {
        var random = new Random(1);
        var faults = new Random(2);
        long[] serials = {1, 1, 1};
        long[] pending = new long[serials.length];
        long latest = -1;
        String noisy = groups.neighbour("acme");
        broker.appendFault = _ -> switch (faults.nextInt(60)) {
            case 0 -> Outcome.TIMED_OUT;
            case 1 -> Outcome.UNAVAILABLE;
            default -> Outcome.OK;
        };
        for (long step = 1; step <= 500; step++) {
            long offset = step;
            int producer = random.nextInt(serials.length);
            switch (random.nextInt(12)) {
                case 0 -> groups.failOver();
                case 1 -> {
                    groups.commit(offset);
                    latest = offset;
                }
                case 2, 3 ->
                    groups.commit(GroupRequests.commitOf(noisy, TOPIC, 4, offset, GroupRequests.LONGEST_METADATA), 9);
                case 4, 5, 6, 7 -> {
                    eventually(() -> send(producer, serials[producer], offset), Errors.NONE::equals);
                    pending[producer] = offset;
                }
                default -> {
                    boolean commits = random.nextBoolean();
                    end(producer, serials[producer]++, commits);
                    latest = commits && pending[producer] > 0 ? Math.max(latest, pending[producer]) : latest;
                    pending[producer] = 0;
                }
            }
            assertThat(groups.committedOffset()).as("step %d", step).isEqualTo(latest);
            long highestPending = LongStream.of(pending).max().orElseThrow();
            assertThat(stableOffset())
                    .as("step %d", step)
                    .isEqualTo(highestPending > Math.max(0, latest) ? UNSTABLE : latest);
        }
        assertThat(groups.shardStart()).as("it was compacted").isPositive();
    }

    @Test
    void aTenantAtItsQuotaCanGoOnCommittingInTransactionsButNotForNewGroups() {
        groups.commit(5);
        broker.putTenant(
                "acme", List.of(), Map.of(Quota.GROUP_BYTES, groups.stats().usedBytes()));

        assertThat(send(1, 1, 9)).isEqualTo(Errors.NONE);
        end(1, 1, true);

        assertThat(stableOffset()).isEqualTo(9);
        assertThat(trySend("acme.another", 2, 1).join()).isEqualTo(Errors.POLICY_VIOLATION);
    }

    @Test
    void aPartitionThatATransactionAddsIsCalledUnknownOnlyByACurrentCatalog() {
        broker.transactions.answer = TransactionDesk.Answer.refused(Ruling.FENCED);
        broker.learntAtSync = List.of(new AdminCommand.CreateTopic("acme.new", 1, Map.of(), TopicIds.newSalt()));

        assertThat(add("acme.new")).as("the coordinator's answer").isEqualTo(Errors.PRODUCER_FENCED);
        assertThat(add("acme.absent")).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        broker.synced = CompletableFuture.completedFuture(false);
        assertThat(add("acme.absent")).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    private Errors add(String topic) {
        var request = new AddPartitionsToTxnRequestData().setV3AndBelowTransactionalId(ID);
        request.v3AndBelowTopics()
                .add(new AddPartitionsToTxnTopic().setName(topic).setPartitions(List.of(0)));
        AddPartitionsToTxnResponseData response = groups.ask(request, 3);
        return Errors.forCode(response.resultsByTopicV3AndBelow()
                .find(topic)
                .resultsByPartition()
                .find(0)
                .partitionErrorCode());
    }

    private Errors send(long producerId, long serial, long offset) {
        broker.transactions.enlisted = CompletableFuture.completedFuture(ScriptedTransactions.granted(serial));
        return trySend(GROUP, producerId, offset).join();
    }

    private CompletableFuture<Errors> trySend(String group, long producerId, long offset) {
        return groups.<TxnOffsetCommitResponseData>send(request(group, producerId, offset), 5)
                .thenApply(response -> Errors.forCode(
                        response.topics().getFirst().partitions().getFirst().errorCode()));
    }

    static TxnOffsetCommitRequestData request(String group, long producerId, long offset) {
        return new TxnOffsetCommitRequestData()
                .setTransactionalId(ID)
                .setGroupId(group)
                .setProducerId(producerId)
                .setTopics(List.of(new TxnOffsetCommitRequestTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(new TxnOffsetCommitRequestPartition().setCommittedOffset(offset)))));
    }

    private void end(long producerId, long serial, boolean commits) {
        eventually(() -> tryEnd(producerId, serial, commits), Boolean::booleanValue);
    }

    private boolean tryEnd(long producerId, long serial, boolean commits) {
        return broker.transactions
                .host()
                .end(groups.shard(), ID, new Decision(producerId, 0, serial, commits))
                .exceptionally(_ -> false)
                .join();
    }

    private long stableOffset() {
        var request = new OffsetFetchRequestData()
                .setRequireStable(true)
                .setGroups(List.of(new OffsetFetchRequestGroup()
                        .setGroupId(GROUP)
                        .setTopics(List.of(
                                new OffsetFetchRequestTopics().setName(TOPIC).setPartitionIndexes(List.of(0))))));
        var found = eventually(
                        () -> groups.<OffsetFetchResponseData>ask(request, 9)
                                .groups()
                                .getFirst(),
                        group -> group.errorCode() == 0)
                .topics()
                .getFirst()
                .partitions()
                .getFirst();
        return found.errorCode() == Errors.UNSTABLE_OFFSET_COMMIT.code() ? UNSTABLE : found.committedOffset();
    }
}
