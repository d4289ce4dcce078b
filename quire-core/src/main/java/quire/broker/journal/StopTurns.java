package quire.broker.journal;

import java.util.Comparator;
import java.util.List;
import quire.model.Ticks;
import quire.model.metadata.JournalKind;

/**
 * When a stopping node hands over each of its quiet journals. Their clients must all log in to the next leaders, and would queue behind
 * each other if the journals went together: journal/decisions/a-stop-in-turns.md. Other journals have few clients, or ones that
 * find out by and by, so they go first.
 */
public final class StopTurns {
    /** About twice what a login costs its node. */
    private static final long MILLIS_PER_CONNECTION = 3;

    /** The last handover must fit into the 3 s for which a stopping node waits. */
    private static final long MOST_MILLIS = 2000;

    private StopTurns() {}

    /** @param connections that clients have to this node; with a few dozen, no journal waits */
    public static void deal(HostedJournals journals, long connections) {
        List<HostedJournal> quiet = journals.all().stream()
                .filter(journal -> journal.row().kind() == JournalKind.QUIET
                        && journal.roles().leading() != null)
                .sorted(Comparator.comparingInt(HostedJournal::id))
                .toList();
        long allMillis = Math.min(MOST_MILLIS, connections * MILLIS_PER_CONNECTION);
        for (int place = 0; place < quiet.size(); place++) {
            quiet.get(place).roles().serveOnFor((int) (allMillis * (place + 1) / quiet.size() / Ticks.MILLIS));
        }
    }
}
