package quire.broker.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;
import quire.broker.replica.LeaderLog;
import quire.broker.replica.LocalJournal;
import quire.model.Headroom;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;

/** Keeps a write that full disks would refuse, while the controller moves its partition to a journal that has room. */
final class WaitForRoom {
    /** The controller takes up to two seconds to believe that a disk is full. */
    private static final long PATIENT_NANOS = MILLISECONDS.toNanos(3500);

    /** Less than any write's timeout, so that it is told why it is refused. */
    private static final long IMPATIENT_NANOS = MILLISECONDS.toNanos(2000);

    /** After a wait in vain, since a write that waits holds up its connection's other answers. */
    private static final long RESPITE_NANOS = SECONDS.toNanos(30);

    private final LocalJournal journal;
    private final LeaderLog log;
    private final SpaceAdmission space;
    private final LongSupplier nanos;
    private long gaveUpNanos;
    private boolean hasLookedInThisTick;
    private boolean hasFoundRoom;

    WaitForRoom(LocalJournal journal, LeaderLog log, SpaceAdmission space, LongSupplier nanos) {
        this.journal = journal;
        this.log = log;
        this.space = space;
        this.nanos = nanos;
        this.gaveUpNanos = nanos.getAsLong() - RESPITE_NANOS;
    }

    boolean holdsBack(ProducedBatch write) {
        if (!space.isCrowdedOut(write, log.leader().headroom())
                || write.topic().name().equals(Topic.GROUPS)
                || nanos.getAsLong() - gaveUpNanos < RESPITE_NANOS
                || !mayHaveRoomElsewhere()) {
            return false;
        }
        if (nanos.getAsLong() - write.arrivedNanos() > (write.isPatient() ? PATIENT_NANOS : IMPATIENT_NANOS)) {
            gaveUpNanos = nanos.getAsLong();
            return false;
        }
        return true;
    }

    /** The request may be lost, or come too soon, so it is repeated at each tick while the write waits. */
    void requestMoveIfCrowdedOut(ProducedBatch write) {
        if (space.isCrowdedOut(write, log.leader().headroom())) {
            journal.parts().onCrowdedOut(write.route());
        }
    }

    /** Returns whether it may hold writes back. */
    boolean review() {
        hasLookedInThisTick = false;
        return log.headroom() <= Headroom.FULL && mayHaveRoomElsewhere();
    }

    /** Disks fill between ticks, so the first write that finds them full has to look. */
    private boolean mayHaveRoomElsewhere() {
        if (!hasLookedInThisTick) {
            hasLookedInThisTick = true;
            Topology topology = journal.topology();
            hasFoundRoom = canGoOnWithoutFullDisk(topology)
                    || topology.journals().stream()
                            .anyMatch(row -> row.kind() == journal.row().kind()
                                    && topology.inSyncNodes(row).size() >= JournalRow.COPIES
                                    && row.replicas().stream().noneMatch(log.leader()::isDiskFullOn));
        }
        return hasFoundRoom;
    }

    /** A member that alone is full is about to leave the in-sync set. */
    private boolean canGoOnWithoutFullDisk(Topology topology) {
        return topology.inSyncNodes(journal.row()).stream()
                        .filter(node -> !log.leader().isDiskFullOn(node))
                        .count()
                >= JournalRow.MIN_COPIES;
    }
}
