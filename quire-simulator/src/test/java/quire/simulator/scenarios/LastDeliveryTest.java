package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.queues.Claim;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.QueueStatus;
import quire.feature.queues.QueueWorker;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.QueueSettings;
import quire.simulator.SimulatedPartition;

/** The worker also has a session with another node, for a second partition. The first message has one delivery left. */
class LastDeliveryTest extends QueueStory {
    private final SimulatedPartition other = cluster.createTopic("other", 8, Map.of()).stream()
            .filter(each -> each.leader() != jobs.leader())
            .findFirst()
            .orElseThrow();
    private final QueueDesk otherDesk = other.leader().broker().service(QueueDesk.class);
    private final QueueWorker otherSession = new QueueWorker("g", "member");

    LastDeliveryTest() {
        other.fill(2);
        cluster.await(desk().order("g", 1, List.of(new QueueOrder(other.id(), QueueOrder.Verb.START, 0))));
        configure(QueueSettings.MAX_DELIVERIES, "2");
        configure(QueueSettings.BACKOFF_MS, "0");
        configure(QueueSettings.LOCK_MS, "600000");
        take(worker, 3);
        say(1, 3, Acknowledgement.Type.ACCEPT);
    }

    @Test
    void lastDeliveryWaitsUntilItsWorkerHasNothingFromOtherNodes() {
        reconnect();
        assertThat(takeElsewhere()).containsExactly("0#1");

        assertThat(take(worker, 9)).isEmpty();
        acceptElsewhere(0);
        assertThat(takeElsewhere()).isEmpty();
        assertThat(take(worker, 9))
                .as("a fetch that may be older than that job")
                .isEmpty();
        cluster.runFor(ofSeconds(1));

        assertThat(take(worker, 9)).containsExactly("0#2");
    }

    @Test
    void otherNodesServeTheWorkerOnlyOnceItHasAnswered() {
        reconnect();
        assertThat(take(worker, 9)).containsExactly("0#2");
        Claim waiting = claimElsewhere(true);
        cluster.runFor(ofSeconds(60));
        assertThat(waiting.grant()).isNotDone();

        say(0, 1, Acknowledgement.Type.ACCEPT);
        cluster.runFor(ofSeconds(1));

        assertThat(send(waiting.grant().getNow(Claim.Grant.NOTHING))).containsExactly("0#1");
    }

    @Test
    void messageThatEndsItsWorkerAllAloneDiesAtItsLimit() {
        reconnect();
        assertThat(take(worker, 9)).containsExactly("0#2");

        reconnect();

        assertThat(parked()).isOne();
    }

    @Test
    void lastDeliveryThatMayHaveLainUnreadIsMadeAgain() {
        say(0, 1, Acknowledgement.Type.RELEASE);
        assertThat(takeElsewhere()).hasSize(1);
        assertThat(take(worker, 9)).containsExactly("0#2");

        otherDesk.leave(otherSession);
        reconnect();

        assertThat(parked()).isZero();
        assertThat(take(worker, 9)).containsExactly("0#2");
    }

    @Test
    void twoNodesNeverGiveOneWorkerTheirLastDeliveriesTogether() {
        takeElsewhere();
        otherDesk.leave(otherSession);
        reconnect();
        var there = new Claim(List.of(other.id()), 9, false, 0);

        otherDesk.claim(new QueueWorker("g", "member"), there);

        assertThat(take(worker, 9).size() + send(cluster.await(there.grant())).size())
                .isOne();
    }

    @Test
    void nodeThatDiesHoldsNoWorkerBackForLong() {
        reconnect();
        take(worker, 9);

        jobs.leader().kill();
        cluster.runFor(ofSeconds(5));

        assertThat(takeElsewhere()).containsExactly("0#1");
    }

    @Test
    void workerThatIsNeverIdleGetsTheMessageInTheEndButCannotKillItBySilence() {
        reconnect();
        takeElsewhere();

        assertThat(Stream.generate(() -> takeWaiting(worker, Duration.ofMillis(100)))
                        .limit(310)
                        .flatMap(List::stream))
                .containsExactly("0#2");
        reconnect();

        assertThat(parked()).isZero();
    }

    @Test
    void fetchThatClaimsAgainGetsNoLastDelivery() {
        reconnect();
        var repeat = new Claim(List.of(jobs.id()), 9, false, 0);
        repeat.markAsRepeat();

        desk().claim(worker, repeat);

        assertThat(cluster.await(repeat.grant()).loans()).isEmpty();
    }

    @Test
    void idleWorkerThatClosesAsALastDeliveryArrivesKillsNothing() {
        reconnect();
        assertThat(take(worker, 9)).containsExactly("0#2");

        closeAndReconnect();

        assertThat(parked()).isZero();
        assertThat(take(worker, 9)).containsExactly("0#3");
    }

    @Test
    void messageThatClosesEveryWorkerDiesThreeDeliveriesAfterItsLimit() {
        for (int delivery = 2; delivery <= 5; delivery++) {
            closeAndReconnect();
            assertThat(take(worker, 9)).containsExactly("0#" + delivery);
        }

        closeAndReconnect();

        assertThat(parked()).isOne();
    }

    @Test
    void messageThatIsReleasedOnASpareDeliveryDies() {
        reconnect();
        take(worker, 9);
        closeAndReconnect();
        take(worker, 9);

        say(0, 1, Acknowledgement.Type.RELEASE);
        cluster.runFor(ofSeconds(2));

        assertThat(parked()).isOne();
    }

    @Test
    void limitOfOneAllowsNoSpareDelivery() {
        configure(QueueSettings.MAX_DELIVERIES, "1");
        say(0, 1, Acknowledgement.Type.ACCEPT);
        jobs.fill(1);
        assertThat(take(worker, 1)).containsExactly("3#1");

        closeAndReconnect();

        assertThat(parked()).isOne();
    }

    @Test
    void idleWorkerThatCrashesAsALastDeliveryArrivesKillsNothing() {
        reconnect();
        take(worker, 9);

        reconnect();

        assertThat(order("g", 0, QueueOrder.Verb.DESCRIBE).totals().dropped()).isZero();
        order("g", 0, QueueOrder.Verb.REDRIVE);
        assertThat(takeWaiting(worker, ofSeconds(1))).containsExactly("0#1");
    }

    @Test
    @ExpectedToFail(
            value = "It sends just what a worker does that the message has ended",
            withExceptions = AssertionError.class)
    void idleWorkerThatCrashesAsALastDeliveryArrivesParksNothingEither() {
        reconnect();
        take(worker, 9);

        reconnect();

        assertThat(parked()).isZero();
    }

    private void closeAndReconnect() {
        worker.markAsClosing();
        reconnect();
    }

    private void reconnect() {
        desk().leave(worker);
        worker = new QueueWorker("g", "member");
        cluster.runFor(ofSeconds(2));
    }

    private long parked() {
        QueueStatus status = order("g", 0, QueueOrder.Verb.DESCRIBE);
        assertThat(status.totals().dropped()).isZero();
        return status.parked();
    }

    private Claim claimElsewhere(boolean mayWait) {
        var claim = new Claim(List.of(other.id()), 1, mayWait, 0);
        otherDesk.claim(otherSession, claim);
        return claim;
    }

    private List<String> takeElsewhere() {
        return send(cluster.await(claimElsewhere(false).grant()));
    }

    private void acceptElsewhere(long offset) {
        cluster.await(otherDesk.acknowledge(
                otherSession,
                other.id(),
                List.of(new Acknowledgement(offset, offset + 1, Acknowledgement.Type.ACCEPT))));
    }
}
