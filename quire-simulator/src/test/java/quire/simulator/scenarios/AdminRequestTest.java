package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quire.model.AdminCommand;
import quire.model.AdminResult;
import quire.model.Catalog;
import quire.model.NodeInfo.Duty;
import quire.model.Topic;
import quire.protocol.ControlMessage.AdminReply;
import quire.protocol.ControlMessage.AdminRequest;
import quire.simulator.SimulatedNetwork.Hold;
import quire.simulator.SimulatedNode;

/** Nodes repeat their requests to the controller, and the network may deliver a copy long after the original. */
class AdminRequestTest extends OneJournalStory {
    private static final AdminCommand CREATE = new AdminCommand.CreateTopic("refunds", 1, Map.of(), 1);

    @Test
    void aLateCopyOfACreationDoesNotBringADeletedTopicBack() {
        Hold late = holdRequestsFrom(a);
        var created = ask(a, CREATE);
        cluster.runUntil(() -> late.size() > 0, ofSeconds(1));
        late.close();
        cluster.administer(new AdminCommand.DeleteTopic(cluster.await(created).value()));
        cluster.runFor(ofSeconds(1));

        late.deliver();
        cluster.runFor(ofSeconds(1));

        assertThat(catalog().topic("refunds")).isNull();
    }

    @Test
    void aRequestWhoseAnswerWasLostIsNotCarriedOutAgainByTheNextController() {
        Hold answers = cluster.network().hold(sent -> sent.to() == a.id() && sent.message() instanceof AdminReply);
        var older = ask(a, keepOrdersFor("1000000"));
        cluster.runUntil(() -> answers.size() > 0, ofSeconds(1));
        answers.close();
        cluster.administer(keepOrdersFor("2000000"));

        cluster.activeController().kill();

        assertThat(cluster.await(older).isOk()).isTrue();
        assertThat(orders.topic().retentionMillis()).isEqualTo(2_000_000);
    }

    @Test
    void aRequestThatTimedOutDoesNotUndoTheSameNodesNextOne() {
        Hold late = holdRequestsFrom(a);
        var older = ask(a, new AdminCommand.SetDuty(b.id(), Duty.MAINTENANCE));
        assertThat(cluster.await(older).code()).isEqualTo(AdminResult.Code.TIMED_OUT);
        late.close();
        cluster.await(ask(a, new AdminCommand.SetDuty(b.id(), Duty.NORMAL)));

        late.deliver();
        cluster.runFor(ofSeconds(1));

        assertThat(requireNonNull(cluster.topology().node(b.id())).duty()).isEqualTo(Duty.NORMAL);
    }

    @Test
    void aRequestThatIsOvertakenWhileItsNodeStillWaitsIsCarriedOut() {
        Hold late = holdRequestsFrom(a);
        var created = ask(a, CREATE);
        cluster.runUntil(() -> late.size() > 0, ofSeconds(1));
        late.close();
        cluster.await(ask(a, keepOrdersFor("1000000")));

        late.deliver();

        assertThat(cluster.await(created).isOk()).isTrue();
    }

    private AdminCommand keepOrdersFor(String millis) {
        return new AdminCommand.ConfigureTopic(orders.topic().number(), Map.of(Topic.RETENTION_MS, millis), List.of());
    }

    private Hold holdRequestsFrom(SimulatedNode node) {
        return cluster.network().hold(sent -> sent.from() == node.id() && sent.message() instanceof AdminRequest);
    }

    private static CompletableFuture<AdminResult> ask(SimulatedNode node, AdminCommand command) {
        return node.broker().administer(List.of(command), 8000).thenApply(List::getFirst);
    }

    private Catalog catalog() {
        return cluster.activeController().broker().cluster().catalog();
    }
}
