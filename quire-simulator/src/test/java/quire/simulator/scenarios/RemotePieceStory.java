package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quire.model.Message;
import quire.protocol.ControlMessage;
import quire.protocol.HistoryMessage;
import quire.simulator.SimulatedNetwork.Envelope;
import quire.simulator.SimulatedNetwork.Hold;
import quire.simulator.SimulatedNode;

/** A partition whose leader has to ask other nodes for its first piece. */
abstract class RemotePieceStory extends MovedPartitionStory {
    /** Adds some messages to the first piece, and moves on. */
    List<String> leaveBehind(int count) {
        List<String> written = orders.fill(count);
        orders.moveTo(second);
        awaitFollowers();
        assertThat(oldReplicas()).doesNotContain(orders.leader());
        return written;
    }

    /** They hear that a seal has committed a little after their leader does. */
    void awaitFollowers() {
        cluster.runFor(ofSeconds(1));
    }

    List<SimulatedNode> oldReplicas() {
        return row(first).replicas().stream().map(cluster::node).toList();
    }

    /** They seem dead to readers, but the controller still hears them, as when only the links between them are cut. */
    Hold silence(List<SimulatedNode> nodes) {
        return cluster.network()
                .hold(sent -> nodes.contains(cluster.node(sent.to()))
                        && (sent.message() instanceof HistoryMessage
                                || sent.message() instanceof ControlMessage.Knock));
    }

    Hold holdQueries() {
        return cluster.network().hold(sent -> sent.message() instanceof HistoryMessage.PieceQuery);
    }

    /** The list grows as such messages are sent. */
    List<Envelope> watch(Class<? extends Message> kind) {
        List<Envelope> seen = new ArrayList<>();
        cluster.network().hold(sent -> {
            if (kind.isInstance(sent.message())) {
                seen.add(sent);
            }
            return false;
        });
        return seen;
    }

    void awaitFailure(CompletableFuture<?> result) {
        cluster.runUntil(result::isDone, ofSeconds(15));
        assertThat(result).isCompletedExceptionally();
    }
}
