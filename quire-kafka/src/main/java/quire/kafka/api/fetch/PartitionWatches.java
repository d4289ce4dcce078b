package quire.kafka.api.fetch;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quire.kafka.net.Loop;
import quire.kafka.net.share.Counter;
import quire.model.PartitionMap;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/** The partitions that one loop's consumers follow. The engine's thread only looks one up, and takes no lock. */
final class PartitionWatches {
    final Counter parkedFetches = new Counter();

    private final Loop loop;
    private final PartitionMap<Watch> byPartition = new PartitionMap<>();
    private final Int2ObjectMap<Set<Watch>> byJournal = new Int2ObjectOpenHashMap<>();

    /** One partition's cursors. */
    static final class Watch implements Runnable {
        final long partitionId;
        int journal;
        private @Nullable FetchCursor first;
        /** Set by a cursor that has caught up, and cleared by the next commit, so that a burst posts it once. */
        private volatile boolean armed;

        private Watch(long partitionId, int journal) {
            this.partitionId = partitionId;
            this.journal = journal;
        }

        /** Must come before reading the partition's end, or a commit between the two would go unnoticed. */
        void arm() {
            if (!armed) {
                armed = true;
            }
        }

        @Override
        public void run() {
            for (FetchCursor cursor = first; cursor != null; cursor = cursor.nextWatcher) {
                cursor.session.wake(cursor);
            }
        }
    }

    PartitionWatches(Loop loop) {
        this.loop = loop;
    }

    Watch attach(FetchCursor cursor, Route route) {
        long partitionId = route.partitionId();
        if (cursor.watch != null && cursor.watch.partitionId == partitionId) {
            return follow(cursor.watch, route);
        }
        detach(cursor);
        Watch watch = byPartition.getOrCreate(partitionId, _ -> new Watch(partitionId, route.journal()));
        if (watch.first == null) {
            byJournal
                    .computeIfAbsent(watch.journal, _ -> new ObjectLinkedOpenHashSet<>())
                    .add(watch);
        } else {
            watch.first.previousWatcher = cursor;
        }
        cursor.nextWatcher = watch.first;
        watch.first = cursor;
        cursor.watch = watch;
        return follow(watch, route);
    }

    private Watch follow(Watch watch, Route route) {
        if (watch.journal != route.journal()) {
            byJournal.get(watch.journal).remove(watch);
            watch.journal = route.journal();
            byJournal
                    .computeIfAbsent(watch.journal, _ -> new ObjectLinkedOpenHashSet<>())
                    .add(watch);
        }
        return watch;
    }

    void detach(FetchCursor cursor) {
        Watch watch = cursor.watch;
        if (watch == null) {
            return;
        }
        if (cursor.previousWatcher == null) {
            watch.first = cursor.nextWatcher;
        } else {
            cursor.previousWatcher.nextWatcher = cursor.nextWatcher;
        }
        if (cursor.nextWatcher != null) {
            cursor.nextWatcher.previousWatcher = cursor.previousWatcher;
        }
        cursor.watch = null;
        cursor.previousWatcher = null;
        cursor.nextWatcher = null;
        if (watch.first == null) {
            byPartition.remove(watch.partitionId);
            byJournal.get(watch.journal).remove(watch);
        }
    }

    /** On the engine's thread. */
    void committed(long partitionId) {
        Watch watch = byPartition.get(partitionId);
        if (watch != null && watch.armed) {
            watch.armed = false;
            loop.execute(watch);
        }
    }

    /** On the engine's thread. The loop looks the watch up, since it may be making one just now. */
    void moved(long partitionId) {
        loop.execute(() -> {
            if (byPartition.get(partitionId) instanceof Watch watch) {
                watch.run();
            }
        });
    }

    /** On the engine's thread. */
    void leadershipChanged(int journal) {
        loop.execute(
                () -> List.copyOf(byJournal.getOrDefault(journal, Set.of())).forEach(Watch::run));
    }

    /** On the engine's thread. */
    void deleted(Topic topic) {
        loop.execute(() -> {
            for (int index = 0; index < topic.partitionCount(); index++) {
                Watch watch = byPartition.get(topic.partitionId(index));
                if (watch != null) {
                    watch.run();
                }
            }
        });
    }
}
