package quire.broker.retention;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import quire.broker.Outcome;
import quire.broker.replica.ControlLog;
import quire.model.Catalog;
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
    private final Catalog catalog;
    private final ProducerExpiry producerExpiry;
    private final Executor maintenance;
    private final Executor engine;
    private DueQueue schedule = new DueQueue();
    private boolean trimming;

    public Retention(
            Replica replica,
            JournalClock clock,
            Catalog catalog,
            ProducerExpiry producerExpiry,
            Executor maintenance,
            Executor engine) {
        this.replica = replica;
        this.clock = clock;
        this.catalog = catalog;
        this.producerExpiry = producerExpiry;
        this.maintenance = maintenance;
        this.engine = engine;
        rescheduleAll();
    }

    /** The replica has jumped to another state, so the partitions in the schedule are no longer its own. */
    public void onStateReplaced() {
        schedule = new DueQueue();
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
        Topic topic = catalog.topicOfPartition(partition.id());
        if (topic == null) {
            // A replica may get a partition's batches before the metadata that tells of the partition.
            boolean isGone = Topic.numberOf(partition.id()) < catalog.nextTopicNumber();
            return isGone ? 0 : clock.nowMillis() + RECHECK_MILLIS;
        }
        if (partition.isEmpty() || partition.piece().sealed()) {
            return NEVER;
        }
        long limit = topic.retentionBytes();
        if (limit >= 0 && partition.retainedBytes() - limit > limit / 16 && partition.isWorthTrimming()) {
            return 0;
        }
        long age = catalog.tenants().retentionMillis(topic);
        return age < 0 || age > NEVER / 4
                ? NEVER
                : partition.oldestMillis() + age + Math.max(RECHECK_MILLIS / 4, age / 32);
    }

    /** @param log null unless this node leads, and knows that its metadata is current */
    public void tick(@Nullable ControlLog log) {
        if (log == null || !log.isOpen()) {
            // Nothing is done about them, but the schedule stays ready for when this node acts.
            takeDue(clock.nowMillis());
        } else if (!trimming) {
            act(log, clock.nowMillis());
        }
    }

    private void act(ControlLog log, long now) {
        List<TrimPoint> points = new ArrayList<>();
        List<Long> deleted = new ArrayList<>();
        for (Partition partition : takeDue(now)) {
            if (catalog.topicOfPartition(partition.id()) instanceof Topic topic) {
                points.add(pointByLimits(partition, topic, now));
            } else {
                deleted.add(partition.id());
            }
        }
        if (!deleted.isEmpty()) {
            log.appendControl(new Payload.DeletePartitions(deleted));
        }
        if (replica.earlyTrims().isEmpty()) {
            trim(points, log);
        } else {
            // Only after accepted loss: the entries that trimmed these are gone, but so are the batches.
            trimming = true;
            log.appendControl(new Payload.Trims(replica.earlyTrims())).thenRun(() -> trimming = false);
        }
        producerExpiry.expire(log, now);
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

    private TrimPoint pointByLimits(Partition partition, Topic topic, long now) {
        long age = catalog.tenants().retentionMillis(topic);
        long oldestKept = age < 0 ? Long.MIN_VALUE : now - age;
        long bytesDropped = topic.retentionBytes() < 0 ? 0 : partition.bytesEver() - topic.retentionBytes();
        return new TrimPoint(
                partition.startOffset(), oldestKept, bytesDropped, TrimPoint.everythingOf(replica, partition));
    }

    private void trim(List<TrimPoint> points, ControlLog log) {
        if (points.isEmpty()) {
            return;
        }
        trimming = true;
        CompletableFuture.supplyAsync(() -> locate(points), maintenance)
                .thenComposeAsync(
                        trims -> trims.isEmpty()
                                ? CompletableFuture.completedFuture(Outcome.OK)
                                : log.appendControl(new Payload.Trims(trims)),
                        engine)
                .whenCompleteAsync((_, _) -> trimming = false, engine);
    }

    private List<Payload.Trim> locate(List<TrimPoint> points) {
        List<Payload.Trim> trims = new ArrayList<>();
        for (TrimPoint point : points) {
            try {
                trims.add(point.locate(replica));
            } catch (IOException damaged) {
                // The store has reported it for repair, and the partition stays due.
            }
        }
        return trims;
    }
}
