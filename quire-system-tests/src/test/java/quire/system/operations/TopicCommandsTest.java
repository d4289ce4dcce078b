package quire.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import quire.system.Processes.Result;
import quire.system.TestCluster;

class TopicCommandsTest {
    @RegisterExtension
    static final TestCluster CLUSTER = TestCluster.ofNodes(3);

    @Test
    void aTopicIsCreatedAlteredDescribedAndDeleted() throws IOException {
        CLUSTER.quire("topic", "create", "acme.life", "--set", "retention.ms=3600000")
                .checked();
        CLUSTER.quire("topic", "alter", "acme.life", "--partitions", "3", "--set", "retention.bytes=5000000")
                .checked();
        CLUSTER.quireWithInput("one\ntwo\n", "produce", "acme.life", "--partition", "2")
                .checked();

        JsonNode topic = new ObjectMapper()
                .readTree(CLUSTER.quire("topic", "describe", "acme.life", "--json")
                        .checked());
        assertThat(topic.at("/settings/retention.ms").asText()).isEqualTo("3600000");
        assertThat(topic.at("/settings/retention.bytes").asText()).isEqualTo("5000000");
        assertThat(topic.at("/partitions/2/nextOffset").asLong()).isEqualTo(2);
        assertThat(CLUSTER.quire("topic", "list", "acme.l").checked()).isEqualTo("acme.life\n");

        CLUSTER.quire("topic", "delete", "acme.life").checked();
        Result gone = CLUSTER.quire("consume", "acme.life");
        assertThat(gone.exitCode()).isEqualTo(1);
        assertThat(gone.err()).hasLineCount(1).contains("there is no topic acme.life");
    }

    @Test
    void aGroupResumesAfterExactlyWhatWasPrinted() {
        CLUSTER.createTopic("acme.jobs", 1);
        CLUSTER.quireWithInput("a\nb\nc\n", "produce", "acme.jobs").checked();

        assertThat(CLUSTER.quire("consume", "acme.jobs", "-g", "acme.workers", "--count", "2")
                        .checked())
                .isEqualTo("a\nb\n");
        assertThat(CLUSTER.quire("consume", "acme.jobs", "-g", "acme.workers", "--until-end")
                        .checked())
                .isEqualTo("c\n");
    }
}
