package quire.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.Message;
import quire.model.metadata.Address;
import quire.model.metadata.Member;
import quire.model.metadata.Topology;

class PeerIdentitiesTest {
    @Test
    @ExpectedToFail(value = "A certificate names a host, and no node", withExceptions = AssertionError.class)
    void oneCertificateAdmitsOnlyOneOfTheNodesOnItsHost() {
        var nodes = Map.of(2, new Address("shared", 9092), 3, new Address("shared", 9096));
        var identities = new PeerIdentities(nodes, (_, host) -> host.equals("shared"));

        assertThat(nodes.entrySet())
                .map(node -> new Greeting(5, new Member(node.getKey(), 1, 1), node.getValue(), 1, Message.Lane.DATA))
                .filteredOn(greeting -> identities.admit(new EmbeddedChannel(), greeting, Topology.EMPTY))
                .hasSize(1);
    }
}
