package quire.feature.queues.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HandoutsTest {
    private static final long RUN = 7L << 50;

    private final QueueState queue = new QueueState(QueueRow.started("acme.q", 1, 0, List.of()));

    private void handOut(int node, long id, long oldestOpenId, long offset) {
        update(
                new Range(offset, offset + 1, Fate.AVAILABLE, 1, 1000),
                List.of(new Handout(node, id, oldestOpenId, List.of(new Handout.Item(offset, 1)))));
    }

    private void update(Range change, List<Handout> handouts) {
        queue.update(
                new QueueEntry.UpdateQueue(
                        1, "acme.q", 1, 10, List.of(change), Delays.NONE, List.of(), handouts, List.of()),
                0);
    }

    private List<Long> offsetsHandedOut() {
        return queue.row().handouts().stream()
                .map(each -> each.messages().getFirst().offset())
                .toList();
    }

    @Test
    void aNodesReceiveEndsOnlyThoseOfItsOwnThatAreNoLongerOpen() {
        handOut(1, RUN + 1, RUN + 1, 0);
        handOut(2, RUN + 1, RUN + 1, 1);
        handOut(1, RUN + 5, RUN + 1, 2);

        handOut(1, RUN + 4, RUN + 2, 3);

        assertThat(offsetsHandedOut()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void aNodesNextRunEndsAllOfItsLast() {
        handOut(1, RUN + 1, RUN + 1, 0);

        handOut(1, -RUN, -RUN, 1);

        assertThat(offsetsHandedOut()).containsExactly(1L);
    }

    /** Otherwise one slow receive would have a busy queue's later ones use up its tenant's room. */
    @Test
    void oneWhoseMessagesAreDeletedGoesThoughAnOlderIsStillOpen() {
        handOut(1, RUN + 1, RUN + 1, 0);
        long before = queue.weight();
        handOut(1, RUN + 2, RUN + 1, 1);

        update(Range.finished(1, 2, Fate.ACCEPTED), List.of());

        assertThat(offsetsHandedOut()).containsExactly(0L);
        assertThat(queue.weight()).isEqualTo(before - Range.BYTES);
    }
}
