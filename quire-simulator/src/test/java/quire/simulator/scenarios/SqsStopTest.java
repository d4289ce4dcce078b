package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsMessage;
import quire.feature.queues.SqsResult;
import quire.feature.queues.SqsService;
import quire.simulator.SimulatedNetwork;

/** The node that SQS's clients ask is stopped cleanly, with a receive under way. */
class SqsStopTest extends SqsThroughAnotherNode {
    private final SqsService service = asked.broker().service(SqsService.class);
    private final SimulatedNetwork.Hold slowReply;
    private final CompletableFuture<SqsAnswer> underWay;

    SqsStopTest() {
        answerTo(send("job"));
        slowReply = holdFirst(SqsMessage.Reply.class);
        underWay = poll(queue, 20_000);
        cluster.runFor(ofMillis(50));
        service.beginStop();
    }

    @Test
    void itWaitsForThatReceiveAndBeginsNoOther() {
        CompletableFuture<SqsAnswer> later = send("later");
        cluster.runFor(ofSeconds(1));
        assertThat(service.isIdle()).isFalse();

        slowReply.deliver();

        assertThat(messagesIn(underWay)).containsExactly("job#1");
        assertThat(service.isIdle()).isTrue();
        service.endStop();
        assertThat(answerTo(later).result()).isEqualTo(SqsResult.UNAVAILABLE);
        assertThat(queue.consumeAll()).containsExactly("job");
    }

    @Test
    void itGivesTheMessagesBackIfItCanWaitNoLonger() {
        service.endStop();
        assertThat(underWay.join().result()).isEqualTo(SqsResult.UNAVAILABLE);
        cluster.runUntil(service::isIdle, ofMillis(300));
        asked.kill();

        asked = queue.leader();
        assertThat(messagesIn(poll(queue, 0))).containsExactly("job#1");
    }
}
