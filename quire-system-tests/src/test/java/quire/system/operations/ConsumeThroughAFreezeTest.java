package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Distribution;
import quire.system.NodeProcess;
import quire.system.Processes;
import quire.system.TestCluster;

class ConsumeThroughAFreezeTest {
    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3).set("journals", 1);

    @Test
    void aGroupReadsToTheEndThoughItsCoordinatorFreezes() throws IOException {
        cluster.createTopic("orders", 1);
        cluster.quireWithInput(("x".repeat(999) + "\n").repeat(3000), "produce", "orders")
                .checked();
        cluster.quire("consume", "orders", "-g", "readers", "--count", "1").checked();
        NodeProcess coordinator = cluster.node(new ObjectMapper()
                .readTree(
                        cluster.quire("group", "describe", "readers", "--json").checked())
                .required("coordinator")
                .asInt());
        String script = "set -o pipefail; \"$@\" | (read -r _; kill -STOP " + coordinator.pid() + "; wc -l)";
        var line = new ArrayList<>(List.of("bash", "-c", script, "bash"));
        line.addAll(
                Distribution.command(List.of("consume", "orders", "-e", "-g", "readers", "-b", cluster.bootstrap())));

        String rest = Processes.run("", line).checked();

        assertThat(Integer.parseInt(rest.strip())).isGreaterThanOrEqualTo(2998);
    }
}
