package quire.broker;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.OffsetRange;

/** Mends what the store finds damaged in one replica, by copying it from another, whatever role this one has. */
final class Repairs {
    private static final Logger LOG = LoggerFactory.getLogger(Repairs.class);
    private static final int REQUESTS_AT_ONCE = 1;

    private final HostedJournal journal;
    private final RangePuller puller;
    private final WriteOff writeOff;

    Repairs(HostedJournal journal, NodeContext node) {
        this.journal = journal;
        this.puller = new RangePuller(journal, node);
        this.writeOff = new WriteOff(journal, node);
    }

    boolean areUnderWay() {
        return !puller.isDone();
    }

    void onDamaged(OffsetRange range) {
        if (!areUnderWay()) {
            LOG.warn(
                    "Journal {} has damaged data on this disk. It won't be served, and is being copied from another replica.",
                    journal.id());
        }
        puller.want(List.of(range), journal.replica().committedEnd());
        puller.pull(REQUESTS_AT_ONCE);
        writeOff.onDamaged(range);
    }

    /** Returns whether the batches were for a repair, and helped. */
    boolean onBatches(CopyMessage.SomeBatches batches) {
        boolean helped = puller.onBatches(batches) >= 0;
        if (helped) {
            puller.pull(REQUESTS_AT_ONCE);
        }
        return helped;
    }

    void tick() {
        if (areUnderWay()) {
            puller.tick();
            puller.pull(REQUESTS_AT_ONCE);
        }
    }
}
