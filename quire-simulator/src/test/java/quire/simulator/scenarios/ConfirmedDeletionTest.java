package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.AdminCommand;
import quire.model.AdminResult;
import quire.simulator.Attempt;

/** A topic is deleted while metadata is slow to reach its leader. */
class ConfirmedDeletionTest extends OneJournalStory {
    @Test
    @ExpectedToFail("A deletion is confirmed when the controllers commit it, before the leader has heard")
    void noMessageIsServedAfterIt() {
        deleteWhileTheLeaderLags();

        assertThat(cluster.await(orders.fetchVia(a, 0, 1000))).isEmpty();
    }

    @Test
    @ExpectedToFail("A deletion is confirmed when the controllers commit it, before the leader has heard")
    void norIsAWriteAcknowledged() {
        deleteWhileTheLeaderLags();

        Attempt late = orders.produceVia(a, "late");
        cluster.runFor(ofSeconds(1));

        assertThat(late.wasAcknowledged()).isFalse();
    }

    /** The news is let through only if the confirmation waits for it. */
    private void deleteWhileTheLeaderLags() {
        orders.produce("old").awaitAcknowledged();
        var news = cluster.network().holdMetadataFor(a);
        var deleted = startDeletingOrders();
        cluster.runFor(ofSeconds(1));
        if (!deleted.isDone()) {
            news.deliver();
        }
        assertThat(cluster.await(deleted)).allMatch(AdminResult::isOk);
    }

    private CompletableFuture<List<AdminResult>> startDeletingOrders() {
        return cluster.activeController()
                .broker()
                .administer(List.of(new AdminCommand.DeleteTopic(orders.topic().number())), 10_000);
    }
}
