package quire.simulator.scenarios;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.feature.queues.Settlement;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsMessage;
import quire.feature.queues.SqsResult;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Topic;
import quire.simulator.SimulatedNetwork;

/** Requests about an SQS queue that reach its leader after their clients have moved on, or that go by old attributes. */
class SqsLateChangesTest extends SqsThroughAnotherNode {
    private boolean hasClientLeft;

    @Test
    void aPurgeThatGotNoAnswerInTimeTakesNoLaterMessage() {
        SimulatedNetwork.Hold late = holdFirst(SqsMessage.Purge.class);
        assertThat(answerTo(deskOf(asked).purge(queue.topic(), PRESENT)).result())
                .isEqualTo(SqsResult.UNAVAILABLE);
        answerTo(send("later"));

        late.deliver();
        cluster.runFor(ofSeconds(1));

        assertThat(messagesIn(poll(queue, 0))).containsExactly("later#1");
    }

    /** Its client may give up long before its node does. */
    @ParameterizedTest
    @ValueSource(ints = {100, 6000})
    void aPurgeThatWasRepeatedThroughAnotherNodeTakesNoLaterMessage(int stallMillis) {
        SimulatedNetwork.Hold late = holdFirst(SqsMessage.Purge.class);
        var _ = deskOf(asked).purge(queue.topic(), () -> hasClientLeft ? SqsResult.DENIED : SqsResult.OK);
        cluster.runFor(ofMillis(stallMillis));
        hasClientLeft = true;
        assertThat(answerTo(deskOf(queue.leader()).purge(queue.topic(), PRESENT))
                        .result())
                .isEqualTo(SqsResult.OK);
        answerTo(send("later"));

        late.deliver();
        cluster.runFor(ofSeconds(1));

        assertThat(messagesIn(poll(queue, 0))).containsExactly("later#1");
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 6000})
    void aLateChangeOfVisibilityDoesNotUndoALaterOne(int stallMillis) {
        answerTo(send("job"));
        answerTo(poll(queue, 0));
        SimulatedNetwork.Hold late = holdFirst(SqsMessage.Settle.class);
        var _ = deskOf(asked)
                .settle(
                        queue.topic(),
                        List.of(new Settlement(0, 1, 1000)),
                        () -> hasClientLeft ? SqsResult.DENIED : SqsResult.OK);
        cluster.runFor(ofMillis(stallMillis));
        hasClientLeft = true;
        List<Settlement> extension = List.of(new Settlement(0, 1, HOUR_MILLIS));
        assertThat(answerTo(deskOf(queue.leader()).settle(queue.topic(), extension, PRESENT))
                        .result())
                .isEqualTo(SqsResult.OK);

        late.deliver();
        cluster.runFor(ofSeconds(3));

        assertThat(messagesIn(poll(queue, 0))).isEmpty();
    }

    @Test
    void aNodeThatHasNotHeardOfNewAttributesStoresNothingByTheOld() {
        SimulatedNetwork.Hold news = cluster.network().holdMetadataFor(asked);
        Topic old = queue.topic();
        cluster.administer(
                new AdminCommand.ConfigureTopic(old.number(), Map.of(Topic.RETENTION_MS, "900000"), List.of()));
        cluster.await(queue.leader().broker().sync());
        SqsDesk.Client client = () -> asked.broker().cluster().catalog().topic(old.number()) instanceof Topic known
                        && known.settings().equals(old.settings())
                ? SqsResult.OK
                : SqsResult.OUTDATED;

        CompletableFuture<SqsAnswer> sent =
                deskOf(asked).send(old, queue.batchWrittenBy(asked, "job").array(), client);
        cluster.runFor(ofMillis(500));
        news.deliver();

        assertThat(answerTo(sent).result()).isEqualTo(SqsResult.OUTDATED);
        assertThat(queue.consumeAll()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "That waits for cluster version 4", withExceptions = AssertionError.class)
    void beforeTheUpgradeIsFinalisedALatePurgeTakesNoLaterMessageEither() {
        beginAgainUnfinalised();

        aPurgeThatGotNoAnswerInTimeTakesNoLaterMessage();
    }
}
