package quire.broker.journal;

import java.util.List;
import quire.broker.replica.LocalJournal;
import quire.model.Headroom;
import quire.model.entry.Payload;
import quire.spi.ControlLog;

/**
 * Gets a journal's idle time onto its disks. If all its replicas stop, its clock starts again at its last entry. So while any timeout,
 * lock or back-off runs, an idle leader appends an entry that does nothing. The last of them is later than every wait.
 */
final class IdleTime {
    /** An outage can make a wait late by its own length, and this much. */
    private static final long UNSAVED_MILLIS = 1000;

    private static final Payload NOTHING = new Payload.OpenPartitions(List.of());

    private IdleTime() {}

    /** What is left on an exhausted disk is for freeing space, and a wait may last for days. */
    static void saveIfDue(LocalJournal journal, ControlLog log) {
        if (journal.clock().nowMillis() - journal.lastStampMillis() >= UNSAVED_MILLIS
                && journal.replica().end() == journal.replica().state().position()
                && log.isOpen()
                && log.headroom() != Headroom.EXHAUSTED
                && journal.parts().hasRunningWaits()) {
            var _ = log.appendControl(NOTHING);
        }
    }
}
