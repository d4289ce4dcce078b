package quire.flow;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Has journals take turns at a tenant's room in a window. Otherwise the journal whose commit has made the room would
 * always fill it again, and the tenant's other journals would wait for as long as it is busy.
 */
public final class WindowTurns {
    public interface Journal {
        /** Whether nothing but the window keeps the tenant's next write out. */
        boolean wantsRoomFor(String tenant);
    }

    private static final class Line {
        final SequencedSet<Journal> journals = new LinkedHashSet<>();
        boolean hasFirstHadRoom;
    }

    private final Map<String, Line> lines = new HashMap<>();

    /** A turn lasts until the room is used up, or another journal asks. One that is refused joins the line. */
    boolean mayTake(String tenant, Journal journal, boolean hasRoom) {
        if (hasRoom && (lines.isEmpty() || !lines.containsKey(tenant))) {
            return true;
        }
        Line line = lines.computeIfAbsent(tenant, _ -> new Line());
        line.journals.add(journal);
        if (line.hasFirstHadRoom && (!hasRoom || line.journals.getFirst() != journal)) {
            line.journals.addLast(line.journals.getFirst());
            line.hasFirstHadRoom = false;
        }
        while (line.journals.getFirst() != journal && !line.journals.getFirst().wantsRoomFor(tenant)) {
            line.journals.removeFirst();
        }
        line.hasFirstHadRoom = hasRoom && line.journals.getFirst() == journal;
        return line.hasFirstHadRoom;
    }

    void tick() {
        lines.entrySet()
                .removeIf(line -> line.getValue().journals.stream().noneMatch(one -> one.wantsRoomFor(line.getKey())));
    }
}
