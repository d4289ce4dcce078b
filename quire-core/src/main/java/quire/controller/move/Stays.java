package quire.controller.move;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import quire.controller.commit.PendingCommit;
import quire.feature.moves.protocol.MoveMessage.Stay;
import quire.model.Ticks;
import quire.model.metadata.JournalRow;

/**
 * The partitions and journals whose leaders have lately declined to let them go to another node. It only spares balancing from asking
 * in vain, so a new controller may begin without it.
 */
public final class Stays {
    /** Each try stops a queue's deliveries for two seconds. */
    private static final int KEPT_TICKS = 600 * Ticks.PER_SECOND;

    private final Map<Long, Long> partitionsUntil = new HashMap<>();
    private final Map<Integer, Long> journalsUntil = new HashMap<>();
    private final Set<Stay> declinedHandovers = new HashSet<>();
    private long tick;

    public void add(Stay stay) {
        stay.partitionIds().forEach(partitionId -> partitionsUntil.put(partitionId, tick + KEPT_TICKS));
        if (stay.partitionIds().isEmpty()) {
            journalsUntil.put(stay.journal(), tick + KEPT_TICKS);
            declinedHandovers.add(stay);
        }
    }

    boolean hasPartition(long partitionId) {
        return !partitionsUntil.isEmpty() && partitionsUntil.containsKey(partitionId);
    }

    public boolean hasJournal(JournalRow row) {
        return journalsUntil.containsKey(row.id());
    }

    /** Makes each leader that has declined a handover the preferred one again. */
    public void callOffHandovers(PendingCommit pending) {
        for (JournalRow row : pending.journals()) {
            if (row.hasLeader()
                    && row.awaitsPreferredLeader()
                    && row.leaving() != row.leader()
                    && declinedHandovers.contains(new Stay(row.id(), row.epoch(), List.of()))) {
                pending.put(row.withPreferredLeader(row.leader()));
            }
        }
        declinedHandovers.clear();
    }

    public void tick() {
        if (++tick % Ticks.PER_SECOND == 0) {
            partitionsUntil.values().removeIf(until -> until <= tick);
            journalsUntil.values().removeIf(until -> until <= tick);
        }
    }
}
