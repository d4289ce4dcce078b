package quire.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import quire.bench.wire.BatchBuilder;

class SendQueueTest {
    private final SendQueue outbox = new SendQueue();
    private final List<String> heard = new ArrayList<>();

    @Test
    void oneBatchGoesAloneUntilTheBrokerKnowsTheProducerAndThenFiveAtATime() {
        LongStream.range(0, 10).forEach(outbox::add);
        SendQueue.Batch first = outbox.send(1);
        assertThat(outbox.canSend()).isFalse();

        acknowledge(first, 0);
        int sent = 0;
        for (; outbox.canSend(); sent++) {
            outbox.send(1);
        }
        assertThat(sent).isEqualTo(5);
    }

    @Test
    void afterAFailureBatchesGoAgainInOrderWithTheSameBoundsOnceAllHaveLanded() {
        introduceProducer();
        LongStream.rangeClosed(1, 3).forEach(outbox::add);
        SendQueue.Batch second = outbox.send(2);
        SendQueue.Batch third = outbox.send(100);

        outbox.failed(second);
        outbox.add(4);
        assertThat(outbox.canSend()).isFalse();
        assertThat(outbox.sequenceRefused(third)).isFalse();

        assertThat(outbox.send(100)).isSameAs(second);
        assertThat(outbox.send(100)).isSameAs(third);
        assertThat(outbox.stamp(9, third)).isEqualTo(new BatchBuilder.Stamp(9, (short) 0, 3, third.timestamp));
        assertThat(outbox.send(100).firstSequence).isEqualTo(4);
    }

    @Test
    void aBatchThatSucceedsBehindATimedOutOneIsNotSentAgainAndIsReportedInOrder() {
        introduceProducer();
        LongStream.rangeClosed(1, 2).forEach(outbox::add);
        SendQueue.Batch timedOut = outbox.send(1);
        SendQueue.Batch succeeded = outbox.send(1);
        outbox.failed(timedOut);
        acknowledge(succeeded, 102);

        assertThat(outbox.send(1)).isSameAs(timedOut);
        assertThat(outbox.canSend()).isFalse();
        acknowledge(timedOut, 101);

        assertThat(heard).containsExactly("0@100", "1@101", "2@102");
        assertThat(outbox.isEmpty()).isTrue();
    }

    @Test
    void aForgottenProducerStartsANewEpochFromSequenceZero() {
        introduceProducer();
        outbox.add(1);

        assertThat(outbox.sequenceRefused(outbox.send(1))).isTrue();

        SendQueue.Batch again = outbox.send(1);
        assertThat(outbox.stamp(9, again)).isEqualTo(new BatchBuilder.Stamp(9, (short) 1, 0, again.timestamp));
    }

    private void introduceProducer() {
        outbox.add(0);
        acknowledge(outbox.send(1), 100);
    }

    private void acknowledge(SendQueue.Batch batch, long offset) {
        outbox.acknowledged(batch, offset, (due, at) -> heard.add(due + "@" + at));
    }
}
