package quire.broker.retention;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.broker.Outcome;
import quire.broker.engine.NodeContext;
import quire.broker.journal.LeaderRole;
import quire.model.Entry;
import quire.model.Payload;
import quire.model.Topic;
import quire.partition.DueQueue;
import quire.partition.Partition;
import quire.replication.JournalClock;
import quire.storage.Replica;

/**
 * Decides when one journal's data and producers may go. Every replica keeps the schedule, so that a promoted follower
 * has it ready; only the leader acts on it, by appending entries. Partitions that aren't due are never visited.
 */
public final class Retention {
    private static final int PARTITIONS_PER_TICK = 2000;
    private static final long RECHECK_MILLIS = 1000;
    private static final long NEVER = Long.MAX_VALUE;

    private final Replica replica;
    private final JournalClock clock;
    private final NodeContext node;
    private final DueQueue schedule = new DueQueue();
    private final ProducerExpiry producerExpiry;
    private boolean trimming;

    public Retention(Replica replica, JournalClock clock, NodeContext node) {
        this.replica = replica;
        this.clock = clock;
        this.node = node;
        this.producerExpiry = new ProducerExpiry(replica, node);
        rescheduleAll();
    }

    public void rescheduleAll() {
        replica.state().partitions().forEach(this::reschedule);
    }

    public void onApplied(Entry entry) {
        if (entry.payload() instanceof Payload.Batch batch) {
            reconsider(batch.partitionId());
        }
    }

    /** The partition has grown, or its topic has changed. */
    public void reconsider(long partitionId) {
        Partition partition = replica.state().partition(partitionId);
        if (partition != null) {
            partition.reconsiderTrimming();
            reschedule(partition);
        }
    }

    private void reschedule(Partition partition) {
        long due = dueMillis(partition);
        if (due != NEVER) {
            schedule.dueBy(partition, due);
        }
    }

    /** A little after the limit is passed, so that a busy partition is trimmed in steps and not batch by batch. */
    private long dueMillis(Partition partition) {
        Topic topic = node.cluster().catalog().topicOfPartition(partition.id());
        if (topic == null) {
            // A replica may get a partition's batches before the metadata that tells of the partition.
            boolean isGone =
                    Topic.numberOf(partition.id()) < node.cluster().catalog().nextTopicNumber();
            return isGone ? 0 : clock.nowMillis() + RECHECK_MILLIS;
        }
        if (partition.isEmpty()) {
            return NEVER;
        }
        long limit = topic.retentionBytes();
        if (limit >= 0 && partition.retainedBytes() - limit > limit / 16 && partition.isWorthTrimming()) {
            return 0;
        }
        long age = node.cluster().catalog().tenants().retentionMillis(topic);
        return age < 0 || age > NEVER / 4
                ? NEVER
                : partition.oldestMillis() + age + Math.max(RECHECK_MILLIS / 4, age / 32);
    }

    /** @param leadership null on a follower */
    public void tick(@Nullable LeaderRole leadership) {
        // Out of touch with the controller, this node might not have heard that a topic is to be kept for longer.
        if (leadership == null || !leadership.isOpen() || !node.hearsController()) {
            // Nothing is done about them, but the schedule stays ready for when this node acts.
            takeDue(clock.nowMillis());
        } else if (!trimming) {
            act(leadership, clock.nowMillis());
        }
    }

    private void act(LeaderRole leadership, long now) {
        List<TrimPoint> cuts = new ArrayList<>();
        List<Long> deleted = new ArrayList<>();
        for (Partition partition : takeDue(now)) {
            if (node.cluster().catalog().topicOfPartition(partition.id()) instanceof Topic topic) {
                cuts.add(cutByLimits(partition, topic, now));
            } else {
                deleted.add(partition.id());
            }
        }
        if (!deleted.isEmpty()) {
            leadership.appendControl(new Payload.DeletePartitions(deleted));
        }
        if (replica.earlyTrims().isEmpty()) {
            trim(cuts, leadership);
        } else {
            // Only after accepted loss: the entries that trimmed these are gone, but so are the batches.
            trimming = true;
            leadership.appendControl(new Payload.Trims(replica.earlyTrims())).thenRun(() -> trimming = false);
        }
        producerExpiry.expire(leadership, now);
    }

    /** Each is looked at again soon, in case nothing comes of this time. */
    private List<Partition> takeDue(long now) {
        List<Partition> due = new ArrayList<>();
        for (int i = 0; i < PARTITIONS_PER_TICK && schedule.pollDue(now) instanceof Partition partition; i++) {
            // One that has been deleted leaves the schedule here.
            if (replica.state().partition(partition.id()) != partition) {
                continue;
            }
            if (dueMillis(partition) <= now) {
                due.add(partition);
            } else {
                reschedule(partition);
            }
        }
        due.forEach(partition -> schedule.dueBy(partition, now + RECHECK_MILLIS));
        return due;
    }

    private TrimPoint cutByLimits(Partition partition, Topic topic, long now) {
        long age = node.cluster().catalog().tenants().retentionMillis(topic);
        long oldestKept = age < 0 ? Long.MIN_VALUE : now - age;
        long bytesDropped = topic.retentionBytes() < 0 ? 0 : partition.bytesEver() - topic.retentionBytes();
        return new TrimPoint(partition.startOffset(), oldestKept, bytesDropped, everythingOf(partition));
    }

    private void trim(List<TrimPoint> cuts, LeaderRole leadership) {
        if (cuts.isEmpty()) {
            return;
        }
        trimming = true;
        CompletableFuture.supplyAsync(() -> locate(cuts), node.host().maintenance())
                .thenComposeAsync(
                        trims -> trims.isEmpty()
                                ? CompletableFuture.completedFuture(Outcome.OK)
                                : leadership.appendControl(new Payload.Trims(trims)),
                        node.host().engine())
                .whenCompleteAsync((_, _) -> trimming = false, node.host().engine());
    }

    private List<Payload.Trim> locate(List<TrimPoint> cuts) {
        List<Payload.Trim> trims = new ArrayList<>();
        for (TrimPoint cut : cuts) {
            try {
                trims.add(cut.locate(replica));
            } catch (IOException damaged) {
                // The store has reported it for repair, and the partition stays due.
            }
        }
        return trims;
    }

    /** For a client that deletes records. */
    public TrimPoint cutAt(long partitionId, long offset) {
        Partition partition = replica.state().partition(partitionId);
        Payload.Trim everything =
                partition == null ? new Payload.Trim(partitionId, 0, 0, 0, 0) : everythingOf(partition);
        return new TrimPoint(offset, Long.MIN_VALUE, 0, everything);
    }

    private Payload.Trim everythingOf(Partition partition) {
        return new Payload.Trim(
                partition.id(),
                partition.nextOffset(),
                partition.bytesEver(),
                replica.state().timeMillis(),
                replica.state().epoch());
    }
}
