package quire.system.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.system.history.Event;

class SqsCheckTest {
    private static final long SECOND = 1_000_000;
    private static final Event SENT = new Event.SqsSend(0, 1, 1, 0, true);
    private static final Event FIRST = delivery(1, 1);
    private static final Event DELETED =
            new Event.SqsSettlement(40 * SECOND, 41 * SECOND, "a", 2, Event.SqsSettlement.DELETE, true);

    /** It is hidden for ten seconds. */
    private static Event delivery(int second, int count) {
        return new Event.SqsDelivery(second * SECOND, second * SECOND + 1, 1, "a", count, 10);
    }

    private static Event change(int hideSeconds, boolean confirmed) {
        return new Event.SqsSettlement(2 * SECOND, 3 * SECOND, "a", 1, hideSeconds, confirmed);
    }

    private static Set<Promise> brokenBy(Event... history) {
        var events = new Events();
        Stream.of(history).forEach(events::add);
        var report = new CheckReport();
        SqsCheck.run(events, report);
        return report.broken();
    }

    @Test
    void aMessageMayComeAgainOnlyOnceItsTimeoutMayHaveEnded() {
        assertThat(brokenBy(SENT, FIRST, delivery(12, 2), DELETED)).isEmpty();
        assertThat(brokenBy(SENT, FIRST, change(0, false), delivery(4, 2), DELETED))
                .isEmpty();
        assertThat(brokenBy(SENT, FIRST, change(30, false), delivery(12, 2), DELETED))
                .isEmpty();
        assertThat(brokenBy(SENT, FIRST, delivery(9, 2), DELETED)).containsExactly(Promise.HIDDEN_STAYS_HIDDEN);
        assertThat(brokenBy(SENT, FIRST, delivery(12, 1), DELETED)).containsExactly(Promise.HIDDEN_STAYS_HIDDEN);
        assertThat(brokenBy(SENT, FIRST, change(30, true), delivery(12, 2), DELETED))
                .containsExactly(Promise.HIDDEN_STAYS_HIDDEN);
        assertThat(brokenBy(new Event.SqsSend(0, 1, 1, 5, true), FIRST, DELETED))
                .containsExactly(Promise.HIDDEN_STAYS_HIDDEN);
    }

    @Test
    void aConfirmedSendMustEndInADeletionAndThatIsFinal() {
        assertThat(brokenBy(SENT, FIRST)).containsExactly(Promise.QUEUED_UNTIL_FINISHED);
        assertThat(brokenBy(SENT, FIRST, DELETED, delivery(42, 2))).containsExactly(Promise.FINISHED_STAYS_FINISHED);
    }
}
