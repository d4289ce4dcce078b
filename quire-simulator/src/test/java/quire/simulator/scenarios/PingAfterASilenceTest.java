package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quire.broker.ServingState;
import quire.protocol.ControlMessage;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;

class PingAfterASilenceTest {
    @Test
    void aFencedNodeKeepsSendingClientsAwayUntilItHasTheMetadataThatThePingsShow() {
        SimulatedCluster cluster = SimulatedCluster.withNodes(5).pool(2, 1).start();
        cluster.createPartition("shop.orders");
        cluster.healAndSettle();
        SimulatedNode node = cluster.node(4);
        var metadata = cluster.network().holdMetadataFor(node);
        var pings =
                cluster.network().hold(sent -> sent.to() == node.id() && sent.message() instanceof ControlMessage.Ping);
        cluster.runFor(ofSeconds(5));

        pings.close();
        cluster.runFor(ofSeconds(1));
        assertThat(node.broker().servingState()).isEqualTo(ServingState.CONTROLLER_UNREACHABLE);

        metadata.deliver();
        cluster.runUntil(() -> node.broker().servingState() == ServingState.SERVING, ofSeconds(2));
    }
}
