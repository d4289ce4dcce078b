package quire.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.model.Topic;

/** A leader that has been replaced, and has yet to hear of it. */
class DeposedLeaderFetchTest {
    /** Its successor may have confirmed a DeleteRecords meanwhile, and only its followers could tell it of a successor. */
    @Test
    @ExpectedToFail
    void itServesNoMessageThatItsSuccessorMayHaveDeleted() {
        try (var node = new TestServer(4 << 20);
                var client = new RawClient(node.port)) {
            Topic topic = node.broker.createTopic("acme.orders", 1);
            Requests.write(client, topic.name(), 0, Requests.batch("deleted"));
            node.broker.confirmed = CompletableFuture.completedFuture(false);

            var answer = client.call(Requests.fetch(topic, 0), FetchResponseData.class);

            assertThat(Requests.values(answer)).isEmpty();
        }
    }
}
