package quire.sqs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quire.kafka.KafkaConfig;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;

/** The node that is asked, or the queue's leader, has yet to hear of a change. */
class StaleKnowledgeTest extends SqsFrontEndAlone {
    StaleKnowledgeTest() throws IOException {
        super(KafkaConfig.Limits.USUAL);
    }

    @Test
    void aSendIsMadeAgainWithTheQueuesNewDelay() throws Exception {
        desk.learntAtFirstTry = setting("sqs.delay.seconds", "600");

        assertThat(statusOf("Action=SendMessage&MessageBody=job")).isEqualTo(200);

        assertThat(desk.done).singleElement().asString().contains("sqs.delayed");
    }

    @Test
    void aReceiveIsMadeAgainWithTheQueuesNewTimeout() throws Exception {
        desk.learntAtFirstTry = setting("sqs.visibility.seconds", "600");

        assertThat(statusOf("Action=ReceiveMessage")).isEqualTo(200);

        assertThat(desk.done).containsExactly("hide for 600000");
    }

    @Test
    void aMessageIsNotRefusedByTheQueuesOldLimit() throws Exception {
        String send = "Action=SendMessage&MessageBody=" + "x".repeat(2000);
        assertThat(statusOf(send)).isEqualTo(400);

        broker.learntAtSync = setting("sqs.max.message.bytes", "4096");

        assertThat(statusOf(send)).isEqualTo(200);
    }

    @Test
    void aRepeatedDeletionSaysThatTheQueueIsGoneOnlyOnceItsLeaderKnows() throws Exception {
        broker.deletionsHeard = AdminResult.refused(AdminResult.Code.TIMED_OUT, "a leader hasn't heard");
        assertThat(statusOf("Action=DeleteQueue")).isEqualTo(503);
        assertThat(statusOf("Action=DeleteQueue")).isEqualTo(503);

        broker.deletionsHeard = AdminResult.OK;

        assertThat(statusOf("Action=DeleteQueue")).isEqualTo(400);
    }

    private List<AdminCommand> setting(String name, String value) {
        return List.of(new AdminCommand.ConfigureTopic(number, Map.of(name, value), List.of()));
    }
}
