package quire.feature.usage;

import java.util.concurrent.CompletableFuture;
import quire.model.PassBudget;
import quire.model.WatchedFuture;
import quire.spi.ControlLog;

/** One leader's work on its ledger's hours: it starts each new one, and has old ones archived and dropped. */
final class HourKeeper {
    /**
     * The archive and the ledger are backed up minutes apart. So hours are archived only once a later one has closed, and dropped
     * once another has: whichever backup is older, a restore finds them whole.
     */
    private static final int ARCHIVE_AT = UsageArchive.HOURS_AT_ONCE + 1;

    private static final int DROP_AT = ARCHIVE_AT + 1;

    private final int journal;
    private final ControlLog log;
    private CompletableFuture<?> append = WatchedFuture.completedFuture(null);
    private long archivedBeforeSerial;

    HourKeeper(int journal, ControlLog log) {
        this.journal = journal;
        this.log = log;
    }

    void tick(Balances balances, int hour, UsageArchive archive, PassBudget passes) {
        if (balances.isEmpty() || !append.isDone()) {
            return;
        }
        long firstSerial = balances.firstSerial();
        if (hour != LedgerHour.UNKNOWN && hour != balances.openHour()) {
            if (passes.tryBegin(balances.payersInOpenHour())) {
                append = log.appendControl(new UsageEntry.StartHour(hour));
            }
        } else if (archivedBeforeSerial > firstSerial) {
            if (balances.closedHours() >= DROP_AT) {
                append = log.appendControl(new UsageEntry.DropHours(archivedBeforeSerial));
            }
        } else if (balances.closedHours() >= ARCHIVE_AT && !archive.isBusy()) {
            var _ = archive.addFirstHoursOf(balances.extract(journal, _ -> true))
                    .thenRun(() -> archivedBeforeSerial = firstSerial + UsageArchive.HOURS_AT_ONCE);
        }
    }
}
