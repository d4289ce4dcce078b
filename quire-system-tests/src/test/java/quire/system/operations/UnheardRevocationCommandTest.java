package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.NodeProcess;
import quire.system.Processes.Result;
import quire.system.TestCluster;

class UnheardRevocationCommandTest {
    @RegisterExtension
    final TestCluster cluster =
            TestCluster.ofNodes(6).set("controller.replace.seconds", 0).javaOptions("-Xmx256m");

    @Test
    void shuttingATenantOutFailsWhileAWholeJournalMayNotHaveHeard() {
        cluster.controllerNodes()
                .forEach(node -> cluster.quire("decommission", "" + node.id()).checked());
        cluster.createTopic("acme.orders", 1);
        cluster.quire("health", "--wait").checked();
        List<NodeProcess> replicas = cluster.replicasOf("acme.orders", 0);

        replicas.forEach(NodeProcess::pause);
        Result unheard = cluster.quire("tenant", "suspend", "acme");
        replicas.forEach(NodeProcess::resume);

        assertThat(unheard.exitCode()).isEqualTo(1);
        assertThat(unheard.err()).contains("the change is saved, but nodes [", "may not have heard");
        cluster.quire("health", "--wait").checked();
        cluster.quire("tenant", "suspend", "acme").checked();
    }

    @Test
    void aSavedPasswordIsShownAndARepeatedRevocationFailsToo() {
        cluster.controllerNodes()
                .forEach(node -> cluster.quire("decommission", "" + node.id()).checked());
        cluster.quire("tenant", "create", "acme").checked();
        cluster.createTopic("acme.orders", 1);
        cluster.quire("health", "--wait").checked();
        List<NodeProcess> replicas = cluster.replicasOf("acme.orders", 0);

        replicas.forEach(NodeProcess::pause);
        Result rotated = cluster.quire("tenant", "rotate", "acme");
        Result revoked = cluster.quire("tenant", "revoke", "acme");
        Result repeated = cluster.quire("tenant", "revoke", "acme");
        replicas.forEach(NodeProcess::resume);

        assertThat(rotated.out()).containsIgnoringCase("password");
        assertThat(List.of(rotated, revoked, repeated))
                .allMatch(result -> result.exitCode() == 1 && result.err().contains("may not have heard"));
    }
}
