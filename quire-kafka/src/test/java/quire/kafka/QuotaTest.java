package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.usage.Charge;
import quire.feature.usage.Payer;
import quire.feature.usage.Traffic;
import quire.kafka.quota.ConnectionAllowance;
import quire.model.Outcome;
import quire.model.metadata.Change;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenant;
import quire.model.metadata.Topic;

class QuotaTest {
    private static final String KILOBYTES_100 = "x".repeat(100_000);
    private static final int LONGEST_DEBT = 20_000;
    private static final int ALMOST_LONGEST_DEBT = 18_000;

    /** A batch leaves a debt just short of the longest at this rate, so the debt shows that all of it was charged. */
    private static final long SCANT = 4800;

    private static final int BATCH_BYTES = Requests.batch(KILOBYTES_100).sizeInBytes();

    private final SecureServer node = new SecureServer();
    private final CountedTraffic counted = new CountedTraffic(node.server, node.broker);
    private final Topic orders = node.broker.createTopic("acme.orders", 1);
    private final RawClient acme = node.connectAs("acme");

    QuotaTest() throws IOException {}

    @AfterEach
    void stop() {
        acme.close();
        node.close();
    }

    private ProduceResponseData write(RawClient client, String topic) {
        Requests.send(client, topic, 0, Requests.batch(KILOBYTES_100));
        return client.receive(ProduceResponseData.class);
    }

    @Test
    void aWriterInDebtIsToldSoAndLeftUnreadOnEveryConnectionUntilItsQuotaIsRaised() {
        node.broker.createTopic("mallory.loot", 1);
        node.setQuotas("acme", Map.of(Quota.BYTES_IN, SCANT));
        assertThat(write(acme, "acme.orders").throttleTimeMs()).isBetween(ALMOST_LONGEST_DEBT, LONGEST_DEBT);

        try (RawClient second = node.connectAs("acme");
                RawClient neighbour = node.connectAs("mallory")) {
            Requests.send(second, "acme.orders", 0, Requests.batch("waits"));
            assertThat(write(neighbour, "mallory.loot").throttleTimeMs()).isZero();
            assertThat(Requests.values(acme.call(Requests.fetch(orders, 0), FetchResponseData.class)))
                    .hasSize(1);

            assertThat(node.server.stats().throttledReplies()).isEqualTo(1);

            node.setQuotas("acme", Map.of());
            assertThat(Requests.outcome(second)).isEqualTo(Errors.NONE);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWriteInDebtIsNotAppendedIfItsClientsHangUpIsStuckBehindIt(boolean madeTheDebt) throws IOException {
        try (TestServer open = new TestServer();
                RawClient patient = new RawClient(open.port);
                RawClient impatient = new RawClient(open.port)) {
            open.broker.createTopic("acme.orders", 1);
            limit(open, "acme", Map.of(Quota.BYTES_IN, SCANT));
            patient.ping();
            impatient.ping();
            write(madeTheDebt ? impatient : patient, "acme.orders");
            long received = open.stats().bytesIn();
            Requests.send(impatient, "acme.orders", 0, Requests.batch("given up"));
            TestServer.await("it has come", () -> open.stats().bytesIn() > received);
            impatient.hangUpBehind(Requests.produce("acme.orders", 0, Requests.batch("x".repeat(8_000_000))));

            limit(open, "acme", Map.of());

            TestServer.await("the node has noticed", () -> open.stats().connections() == 1);
            Requests.send(patient, "acme.orders", 0, Requests.batch("next"));
            assertThat(Requests.acknowledgement(patient).baseOffset()).isEqualTo(1);
        }
    }

    @Test
    void aStoppingNodeAnswersTheWritesThatWaitForADebt() {
        node.setQuotas("acme", Map.of(Quota.BYTES_IN, SCANT));
        write(acme, "acme.orders");
        Requests.send(acme, "acme.orders", 0, Requests.batch("x".repeat(10_000)));

        node.server.beginStop();

        assertThat(acme.receive(ProduceResponseData.class).throttleTimeMs()).isZero();
    }

    @Test
    void aDebtOfRequestsLetsOneOfAWorkersPastAfterEachDelivery() {
        node.setQuotas("acme", Map.of(Quota.REQUESTS, 1L));
        var worker = new ConnectionAllowance(node.server.accounts());
        worker.tryConnect("acme");
        worker.chargeItems(100_000);

        worker.expectAcknowledgements();
        assertThat(worker.waitMillis(ApiKeys.SHARE_FETCH)).isZero();
        worker.chargeRequest(ApiKeys.SHARE_FETCH, 100, 1);

        assertThat(worker.wasLetPastADebt()).isTrue();
        assertThat(worker.waitMillis(ApiKeys.SHARE_FETCH)).isPositive();
    }

    @Test
    void aWriteThatIsStillArrivingAlreadyHoldsUpItsTenantsOtherConnections() {
        node.setQuotas("acme", Map.of(Quota.BYTES_IN, SCANT));
        try (RawClient second = node.connectAs("acme")) {
            byte[] frame = acme.frame(
                    Requests.produce("acme.orders", 0, Requests.batch(KILOBYTES_100)), Requests.PRODUCE_BY_NAME);
            long received = node.server.stats().bytesIn();
            acme.write(Arrays.copyOf(frame, frame.length - 1));
            TestServer.await(
                    "nearly all has been read", () -> node.server.stats().bytesIn() >= received + frame.length - 1);

            Requests.send(second, "acme.orders", 0, Requests.batch("waits"));
            TestServer.await("the second has come", () -> node.server.stats().bytesIn() >= received + frame.length);
            acme.write(new byte[] {frame[frame.length - 1]});

            assertThat(Requests.acknowledgement(acme).baseOffset()).isZero();
        }
    }

    @Test
    void theSearchForARepeatsOriginalCountsAsReadingAndHoldsUpWritesThoughAConsumersDebtDoesNot() {
        node.setQuotas("acme", Map.of(Quota.BYTES_OUT, 10 * SCANT));
        write(acme, "acme.orders");
        acme.call(Requests.fetch(orders, 0), FetchResponseData.class);
        assertThat(write(acme, "acme.orders").throttleTimeMs()).isZero();

        node.broker.searchedBytes = 1_000_000;
        assertThat(write(acme, "acme.orders").throttleTimeMs()).isBetween(ALMOST_LONGEST_DEBT, LONGEST_DEBT);

        node.setQuotas("acme", Map.of());
        assertThat(write(acme, "acme.orders").throttleTimeMs()).isZero();
    }

    @Test
    void readsAndRequestsRunUpDebtsOfTheirOwnAndAllIsCounted() {
        node.setQuotas("acme", Map.of(Quota.BYTES_OUT, SCANT));
        write(acme, "acme.orders");
        assertThat(acme.call(Requests.fetch(orders, 0), FetchResponseData.class).throttleTimeMs())
                .isBetween(ALMOST_LONGEST_DEBT, LONGEST_DEBT);
        assertThat(counted.of("acme")).isEqualTo(new Traffic(0, BATCH_BYTES, 2));
        assertThat(node.broker.storedBytes("acme")).isEqualTo(BATCH_BYTES);

        node.setQuotas("acme", Map.of(Quota.REQUESTS, 1L));
        TestServer.await(
                "a reply tells of throttling",
                () -> acme.call(new DescribeClusterRequestData(), DescribeClusterResponseData.class)
                                .throttleTimeMs()
                        > 0);
    }

    @Test
    void anEmptyPollTellsOnlyOfItsOwnTenantsDebtAndItsOwnSession() {
        node.setQuotas("acme", Map.of(Quota.REQUESTS, 1L));
        Topic loot = node.broker.createTopic("mallory.loot", 1);
        var debtor = emptyPolls(acme, orders);
        TestServer.await("a poll tells of throttling", () -> debtor.get().throttleTimeMs() > 0);

        // Enough that one of them shares the debtor's event loop.
        for (int i = 0; i < 4; i++) {
            try (RawClient neighbour = node.connectAs("mallory")) {
                assertThat(emptyPolls(neighbour, loot).get().throttleTimeMs()).isZero();
            }
        }
    }

    @Test
    void aRefusalOfAnotherTenantsTopicDoesNotTellOfThatTenantsDebt() {
        node.setQuotas("acme", Map.of(Quota.BYTES_IN, SCANT, Quota.BYTES_OUT, SCANT));
        assertThat(write(acme, "acme.orders").throttleTimeMs()).isGreaterThan(ALMOST_LONGEST_DEBT);
        assertThat(acme.call(Requests.fetch(orders, 0), FetchResponseData.class).throttleTimeMs())
                .isGreaterThan(ALMOST_LONGEST_DEBT);

        try (RawClient neighbour = node.connectAs("mallory")) {
            assertThat(write(neighbour, "acme.orders").throttleTimeMs()).isZero();
            assertThat(neighbour
                            .call(Requests.fetch(orders, 0), FetchResponseData.class)
                            .throttleTimeMs())
                    .isZero();
        }
    }

    private static Supplier<FetchResponseData> emptyPolls(RawClient client, Topic topic) {
        FetchRequestData request = Requests.fetch(topic, 0).setMaxWaitMs(0).setSessionEpoch(0);
        int session = client.call(request, FetchResponseData.class).sessionId();
        request.setSessionId(session).setTopics(List.of());
        return () -> {
            var response = client.call(request.setSessionEpoch(request.sessionEpoch() + 1), FetchResponseData.class);
            assertThat(response.errorCode()).isZero();
            assertThat(response.sessionId()).isEqualTo(session);
            return response;
        };
    }

    @Test
    void aTenantThatHasStoredAllThatItMayIsRefusedForGood() {
        node.broker.appendFault = _ -> Outcome.OVER_QUOTA;
        assertThat(SecureServer.errorsIn(write(acme, "acme.orders"))).containsExactly(Errors.POLICY_VIOLATION);
    }

    @Test
    void anOperatorsReadsAreOnNobodysBill() {
        write(acme, "acme.orders");

        try (RawClient operator = node.connectAs("operator")) {
            assertThat(Requests.values(operator.call(Requests.fetch(orders, 0), FetchResponseData.class)))
                    .hasSize(1);
        }

        assertThat(counted.of("acme")).isEqualTo(new Traffic(0, 0, 1));
        assertThat(counted.of("operator")).isEqualTo(Traffic.NONE);
    }

    @Test
    void withAuthenticationOffReadsAreCountedOnceThoughNoTenantWasEverCreated() {
        try (TestServer open = new TestServer();
                RawClient client = new RawClient(open.port)) {
            Topic topic = open.broker.createTopic("acme.orders", 1);
            write(client, "acme.orders");

            client.call(Requests.fetch(topic, 0), FetchResponseData.class);

            assertThat(open.server.accounts().takeCounts())
                    .containsExactly(new Charge(new Payer("acme", 0), new Traffic(0, BATCH_BYTES, 0)));
            assertThat(open.server.accounts().takeCounts()).isEmpty();
        }
    }

    @Test
    void withAuthenticationOffARefusedBatchUsesTheQuota() {
        try (TestServer open = new TestServer();
                RawClient client = new RawClient(open.port)) {
            open.broker.createTopic("acme.orders", 1);
            limit(open, "acme", Map.of(Quota.BYTES_IN, SCANT));
            open.broker.appendFault = _ -> Outcome.DISK_FULL;
            assertThat(write(client, "acme.orders").throttleTimeMs()).isBetween(ALMOST_LONGEST_DEBT, LONGEST_DEBT);
        }
    }

    @Test
    void aProducerThatWantsNoReplyAndLeavesHasItsRequestCounted() {
        acme.send(
                Requests.produce("acme.orders", 0, Requests.batch(KILOBYTES_100))
                        .setAcks((short) 0),
                Requests.PRODUCE_BY_NAME);
        acme.close();

        TestServer.await("it is stored", () -> node.broker.storedBytes("acme") == BATCH_BYTES);
        assertThat(counted.of("acme").requests()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theAccountsOfTenantsThatAreGoneDoNotPileUp(boolean haveLeftRows) {
        try (TestServer open = new TestServer();
                RawClient client = new RawClient(open.port)) {
            open.broker.change(new Change.PutTenant(new Tenant("acme", List.of(), Map.of())));
            write(client, open.broker.createTopic("acme.orders", 1).name());

            for (int i = 0; i < 500; i++) {
                if (haveLeftRows) {
                    open.broker.change(new Change.RemoveTenant("trial" + i));
                }
                Topic trial = open.broker.createTopic("trial" + i + ".orders", 1);
                Requests.send(client, trial.name(), 0, Requests.batch("hello"));
                assertThat(Requests.outcome(client)).isEqualTo(Errors.NONE);
                client.call(Requests.fetch(trial, 0), FetchResponseData.class);
                open.broker.change(new Change.RemoveTopic(trial.number()));
            }

            assertThat(open.server.accounts().connections()).hasSizeLessThan(200);
            assertThat(open.server.accounts().takeCounts())
                    .as("their last counts")
                    .hasSize(500);
        }
    }

    @Test
    void aConnectionTooManyIsClosedUntilAnotherLeaves() {
        node.setQuotas("acme", Map.of(Quota.CONNECTIONS, 1L));
        // Its login ends first, since kafkajs would take a close before that for a wrong password.
        try (RawClient extra = node.connectAs("acme")) {
            assertThat(extra.isClosedByServer()).isTrue();
            assertThat(node.server.accounts().connections("acme")).isEqualTo(1);
        }

        acme.close();
        TestServer.await("the first has left", () -> node.server.accounts().connections("acme") == 0);
        try (RawClient next = node.connectAs("acme")) {
            assertThat(SecureServer.commit(next, "acme.first", orders)).isEmpty();
        }
    }

    @Test
    void aGroupTooManyIsRefusedButTheOthersCarryOn() {
        assertThat(SecureServer.commit(acme, "acme.first", orders)).isEmpty();
        node.setQuotas("acme", Map.of(Quota.GROUPS, 2L));

        assertThat(SecureServer.commit(acme, "acme.second", orders)).isEmpty();
        assertThat(SecureServer.commit(acme, "acme.third", orders)).containsExactly(Errors.POLICY_VIOLATION);
        assertThat(SecureServer.commit(acme, "acme.first", orders)).isEmpty();
    }

    @Test
    void withAuthenticationOffNothingIsLimitedUntilAQuotaIsSetAndThenItFollowsTheTopic() {
        try (TestServer open = new TestServer();
                RawClient client = new RawClient(open.port)) {
            open.broker.createTopic("acme.orders", 1);
            open.broker.createTopic("other.orders", 1);
            assertThat(write(client, "acme.orders").throttleTimeMs()).isZero();

            open.broker.change(new Change.PutTenant(new Tenant("acme", List.of(), Map.of(Quota.BYTES_IN, SCANT))));
            assertThat(write(client, "other.orders").throttleTimeMs()).isZero();
            assertThat(write(client, "acme.orders").throttleTimeMs()).isBetween(ALMOST_LONGEST_DEBT, LONGEST_DEBT);
        }
    }

    @Test
    void aWriterThatIsNoTenantDoesNotEscapeTheDebtByReconnecting() throws IOException {
        try (TestServer open = new TestServer();
                RawClient first = new RawClient(open.port);
                RawClient second = new RawClient(open.port)) {
            Topic topic = open.broker.createTopic("acme.orders", 1);
            open.broker.createTopic("other.orders", 1);
            limit(open, "acme", Map.of(Quota.BYTES_IN, 100L));
            write(first, "acme.orders");

            try (RawClient impatient = new RawClient(open.port)) {
                Requests.send(impatient, "acme.orders", 0, Requests.batch("given up"));
                assertThat(impatient.staysSilentFor(300)).isTrue();
            }
            TestServer.await("it has left", () -> open.stats().connections() == 2);
            assertThat(write(second, "other.orders").throttleTimeMs()).isZero();
            Requests.send(second, "acme.orders", 0, Requests.batch("waits"));
            Requests.send(second, "acme.orders", 0, Requests.batch("follows"));

            limit(open, "acme", Map.of());
            assertThat(Requests.outcome(second)).isEqualTo(Errors.NONE);
            assertThat(Requests.outcome(second)).isEqualTo(Errors.NONE);
            assertThat(Requests.values(second.call(Requests.fetch(topic, 1), FetchResponseData.class)))
                    .containsExactly("waits", "follows");
        }
    }

    @Test
    void aReaderThatIsNoTenantDoesNotEscapeTheDebtByReconnecting() throws IOException {
        try (TestServer open = new TestServer();
                RawClient first = new RawClient(open.port);
                RawClient second = new RawClient(open.port);
                RawClient third = new RawClient(open.port)) {
            Topic topic = open.broker.createTopic("acme.orders", 1);
            limit(open, "acme", Map.of(Quota.BYTES_OUT, 100L));
            write(first, "acme.orders");
            first.call(Requests.fetch(topic, 0), FetchResponseData.class);

            second.send(Requests.fetch(topic, 0));
            third.send(Requests.fetch(topic, 0));
            assertThat(third.staysSilentFor(300)).isTrue();

            limit(open, "acme", Map.of());
            assertThat(Requests.values(second.receive(FetchResponseData.class))).hasSize(1);
        }
    }

    @Test
    void aReaderOfTwoTenantsWaitsForTheLongerDebtThoughItCameSecond() {
        try (TestServer open = new TestServer()) {
            limit(open, "ample", Map.of(Quota.BYTES_OUT, 10_000L));
            limit(open, "scant", Map.of(Quota.BYTES_OUT, SCANT));
            var allowance = new ConnectionAllowance(open.server.accounts());

            allowance.oweForRead(open.broker.createTopic("ample.orders", 1), BATCH_BYTES);
            allowance.oweForRead(open.broker.createTopic("scant.orders", 1), BATCH_BYTES);

            assertThat(allowance.fetchHoldMillis()).isBetween(ALMOST_LONGEST_DEBT, LONGEST_DEBT);
        }
    }

    @Test
    void aReaderOfTwoTenantsWaitsForTheLongerDebt() {
        try (TestServer open = new TestServer();
                RawClient client = new RawClient(open.port)) {
            var request = Requests.fetch(open.broker.createTopic("ample.orders", 1), 0);
            var scant = Requests.fetch(open.broker.createTopic("scant.orders", 1), 0);
            request.setTopics(
                    List.of(scant.topics().getFirst(), request.topics().getFirst()));
            limit(open, "ample", Map.of(Quota.BYTES_OUT, 60_000L));
            limit(open, "scant", Map.of(Quota.BYTES_OUT, SCANT));
            write(client, "ample.orders");
            write(client, "scant.orders");

            assertThat(client.call(request, FetchResponseData.class).throttleTimeMs())
                    .isBetween(ALMOST_LONGEST_DEBT, LONGEST_DEBT);
        }
    }

    @Test
    void loweringARateMakesNoDebtOfWhatWasWithinTheOldOne() {
        node.setQuotas("acme", Map.of(Quota.BYTES_IN, 200_000L));
        assertThat(write(acme, "acme.orders").throttleTimeMs()).isZero();

        node.setQuotas("acme", Map.of(Quota.BYTES_IN, 10_000L));

        assertThat(Requests.write(acme, "acme.orders", 0, Requests.batch("hi"))).isEqualTo(Errors.NONE);
        assertThat(write(acme, "acme.orders").throttleTimeMs()).isBetween(8_000, 10_000);
    }

    @Test
    @ExpectedToFail(
            value = "Reads whose batches don't fit into the reply are free",
            withExceptions = AssertionError.class)
    void smallFetchesReadNoMoreBatchesThanTheyPayFor() {
        Topic wide = node.broker.createTopic("acme.wide", 16);
        IntStream.range(0, 16)
                .forEach(index -> Requests.write(acme, wide.name(), index, Requests.batch(KILOBYTES_100)));
        node.broker.readsFromDisk = true;
        var request = Requests.fetch(wide, new long[16]).setMaxBytes(1);

        int paid = IntStream.range(0, 20)
                .map(_ -> Requests.values(acme.call(request, FetchResponseData.class))
                        .size())
                .sum();

        assertThat(node.broker.diskReads.get()).isEqualTo(paid);
    }

    @Test
    void aFetchIsCutToWhatLeavesItsTenantASecondInDebt() {
        node.setQuotas("acme", Map.of(Quota.BYTES_OUT, 160_000L));
        IntStream.range(0, 9).forEach(_ -> write(acme, "acme.orders"));

        FetchResponseData reply = acme.call(Requests.fetch(orders, 0), FetchResponseData.class);

        assertThat(Requests.values(reply)).hasSize(3);
        assertThat(reply.throttleTimeMs()).isLessThanOrEqualTo(1000);
    }

    @Test
    void parkedFetchesStopGatheringOnceTheirTenantIsOverdrawn() throws IOException {
        node.setQuotas("acme", Map.of(Quota.BYTES_OUT, 1000L));
        List<RawClient> readers = new ArrayList<>();
        try {
            for (int i = 0; i < 12; i++) {
                readers.add(node.connectAs("acme"));
                readers.getLast().send(Requests.fetch(orders, 0));
            }
            TestServer.await("all are parked", () -> node.server.stats().parkedFetches() == readers.size());

            write(acme, "acme.orders");

            List<FetchResponseData> replies = readers.stream()
                    .map(reader -> reader.receive(FetchResponseData.class))
                    .toList();
            // Each event loop may have let one in at the same moment.
            assertThat(replies)
                    .filteredOn(reply -> !Requests.values(reply).isEmpty())
                    .hasSizeBetween(1, 4);
            assertThat(replies).allMatch(reply -> reply.throttleTimeMs() > 0 && reply.throttleTimeMs() <= LONGEST_DEBT);
        } finally {
            readers.forEach(RawClient::close);
        }
    }

    @Test
    void aFetchWaitsOnlyForTheDebtThatItMetThoughOthersAddToIt() {
        node.setQuotas("acme", Map.of(Quota.BYTES_OUT, 1000L));
        var held = new ConnectionAllowance(node.server.accounts());
        var greedy = new ConnectionAllowance(node.server.accounts());
        held.tryConnect("acme");
        greedy.oweForRead(orders, 3000);
        int met = held.fetchHoldMillis();

        greedy.oweForRead(orders, 1_000_000);

        assertThat(met).isBetween(1, 2000);
        assertThat(held.fetchHoldMillis()).isLessThanOrEqualTo(met);
    }

    @Test
    void consumersThatWerePassedOverGetTheNextTurnsAndTheLightestFirst() {
        node.setQuotas("acme", Map.of(Quota.BYTES_OUT, 1000L));
        var light = new ConnectionAllowance(node.server.accounts());
        var heavy = new ConnectionAllowance(node.server.accounts());
        var lucky = new ConnectionAllowance(node.server.accounts());
        light.oweForRead(orders, 10);
        heavy.oweForRead(orders, 2000);
        TestServer.await("both have waited", () -> Math.max(light.fetchHoldMillis(), heavy.fetchHoldMillis()) == 0);

        lucky.oweForRead(orders, 1_000_000);

        assertThat(List.of(light.readRoom(orders), heavy.readRoom(orders))).containsOnly(ConnectionAllowance.OVERDRAWN);
        int luckyMillis = lucky.fetchHoldMillis();
        int heavyMillis = heavy.fetchHoldMillis();
        assertThat(heavyMillis).isLessThan(luckyMillis - 3000);
        assertThat(light.fetchHoldMillis()).isLessThan(heavyMillis - 50);
    }

    @Test
    void aSearchDoesNotWaitForTheDebtThatConsumersKeepUpWhileTheyTakeTurns() {
        node.setQuotas("acme", Map.of(Quota.BYTES_OUT, 1000L));
        var consumer = new ConnectionAllowance(node.server.accounts());
        var other = new ConnectionAllowance(node.server.accounts());
        other.oweForRead(orders, 10_000);
        TestServer.await("it has its turn", () -> consumer.readRoom(orders) != ConnectionAllowance.OVERDRAWN);

        consumer.oweForRead(orders, 1500);

        assertThat(other.readDebtMillis(orders)).isZero();
    }

    @Test
    void neitherASearchNorAnInflatedBatchLeavesADebtThatOutlastsClientsTimeouts() {
        node.setQuotas("acme", Map.of(Quota.BYTES_IN, 1000L, Quota.BYTES_OUT, 1000L));
        var allowance = new ConnectionAllowance(node.server.accounts());
        allowance.tryConnect("acme");

        allowance.chargeSearch(orders, 1L << 30);
        allowance.chargeInflation(1L << 30, 1000);

        assertThat(List.of(allowance.fetchHoldMillis(), allowance.waitMillis(ApiKeys.PRODUCE)))
                .allMatch(millis -> millis > ALMOST_LONGEST_DEBT && millis <= LONGEST_DEBT);
    }

    @Test
    void aLargeRequestIsAnsweredWithoutWaitingForTheDebtOfItsOwnWork() {
        node.setQuotas("acme", Map.of(Quota.REQUESTS, 200L));
        var request = new CreateTopicsRequestData();
        for (int i = 0; i < 20_000; i++) {
            request.topics().add(new CreateTopicsRequestData.CreatableTopic().setName("acme.!" + i));
        }

        var reply = acme.call(request, CreateTopicsResponseData.class);

        assertThat(reply.topics().size()).isEqualTo(20_000);
        assertThat(reply.throttleTimeMs()).isPositive();
    }

    private static void limit(TestServer open, String tenant, Map<Quota, Long> quotas) {
        open.broker.change(new Change.PutTenant(new Tenant(tenant, List.of(), quotas)));
    }
}
