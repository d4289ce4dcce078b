package quire.broker.journal;

import java.util.List;
import quire.broker.replica.LocalJournal;
import quire.model.Ticks;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.protocol.NodeReport;

/**
 * When a stopping node hands over one of its busy quiet journals. Each of their tenants must log in to the next leader, and would
 * queue behind all the others if the journals went together: journal/decisions/a-stop-in-turns.md.
 */
final class StoppingTurn {
    /** The last handover must fit into the 3 s for which a stopping node waits. */
    private static final int ALL_TURNS_TICKS = Ticks.ofMillis(2000);

    private static final int NOT_STOPPING = -1;

    private int ticksLeft = NOT_STOPPING;

    /** Whether a leader that is off duty should go on serving for now. */
    boolean isStillToCome(LocalJournal journal, LeaderRole role) {
        if (!(journal.topology().node(journal.self().node()) instanceof NodeInfo self)
                || self.liveness() != NodeInfo.Liveness.STOPPING
                || self.isDemoted()) {
            return false;
        }
        if (ticksLeft == NOT_STOPPING) {
            ticksLeft = role.load() instanceof NodeReport.Load load && load.isBusy() ? turnOf(journal) : 0;
        }
        return ticksLeft > 0;
    }

    /** All of a node's journals hear of its stop in the same metadata, so they agree on the order. */
    private static int turnOf(LocalJournal journal) {
        List<Integer> quiet = journal.topology().journals().stream()
                .filter(row -> row.kind() == JournalKind.QUIET && row.isLedBy(journal.self()))
                .map(JournalRow::id)
                .toList();
        return quiet.contains(journal.id()) ? ALL_TURNS_TICKS * quiet.indexOf(journal.id()) / quiet.size() : 0;
    }

    void tick() {
        if (ticksLeft > 0) {
            ticksLeft--;
        }
    }
}
