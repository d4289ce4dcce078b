package quire.broker.catchup;

import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.engine.NodeContext;
import quire.broker.journal.HostedJournal;
import quire.broker.journal.LeaderRole;
import quire.broker.retention.TrimPoint;
import quire.model.OffsetRange;
import quire.model.Payload;
import quire.model.Topic;

/**
 * Gets a leader past damage in the only copy of its journal, once an operator has accepted loss. Until then nobody can
 * copy it, so nothing commits. Offsets have no gaps, so the damaged partition is trimmed to just after the damage.
 */
final class DamageTrimmer {
    private static final Logger LOG = LoggerFactory.getLogger(DamageTrimmer.class);

    private final HostedJournal journal;
    private final NodeContext node;

    DamageTrimmer(HostedJournal journal, NodeContext node) {
        this.journal = journal;
        this.node = node;
    }

    /** The same damage is reported again whenever another replica asks for it. */
    void onDamaged(OffsetRange damaged) {
        if (!isCalledFor(damaged)) {
            return;
        }
        TrimPoint cut = journal.retention().cutAt(damaged.partitionId(), damaged.to());
        node.maintenance().offer(this, () -> {
            try {
                Payload.Trim trim = cut.locate(journal.replica());
                node.host().engine().execute(() -> append(trim, damaged));
            } catch (IOException moreDamage) {
                // The store reports that too.
            }
        });
    }

    private boolean isCalledFor(OffsetRange damaged) {
        long id = damaged.partitionId();
        return journal.leadership() != null
                && journal.row().isChosenAfterLoss(node.self().node())
                && journal.replica().startOffset(id) < damaged.to()
                && CopySource.comingStarts(journal.replica()).getOrDefault(id, 0L) < damaged.to();
    }

    private void append(Payload.Trim trim, OffsetRange damaged) {
        if (isCalledFor(damaged) && journal.leadership() instanceof LeaderRole leadership) {
            long id = trim.partitionId();
            Topic topic = node.cluster().catalog().topic(Topic.numberOf(id));
            LOG.warn(
                    "Giving up offsets {} to {} of {}-{}: journal {} has no intact copy of the last of them",
                    journal.replica().startOffset(id),
                    trim.startOffset() - 1,
                    topic == null ? "a deleted topic" : topic.name(),
                    Topic.indexOf(id),
                    journal.id());
            leadership.leader().append(new Payload.Trims(List.of(trim)));
            node.stir(journal);
        }
    }
}
