package quire.broker.history;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import quire.model.Network;
import quire.model.Ticks;
import quire.protocol.HistoryMessage.PieceAnswer;
import quire.protocol.HistoryMessage.PieceQuery;
import quire.protocol.HistoryMessage.PieceRefusal;
import quire.protocol.HistoryMessage.ReadPiece;
import quire.spi.EvictedBatches;
import quire.storage.Replica;

/**
 * Answers queries about the sealed pieces that this node holds, whatever its role in their journals. All reading is done
 * on the reader threads. What is in memory goes at once, and the rest waits for its tenant's turn at the disk or the bucket.
 */
final class PieceServer {
    /** More than one asker may have under way, so only the queries that it has given up on could fill it. */
    private static final int MAX_PER_ASKER = 256;

    private static final class Job {
        final int asker;
        final PieceQuery query;
        final Replica replica;
        final long untilTick;

        @Nullable
        CompletableFuture<?> diskRead;

        Job(int asker, PieceQuery query, Replica replica, long untilTick) {
            this.asker = asker;
            this.query = query;
            this.replica = replica;
            this.untilTick = untilTick;
        }
    }

    private final LocalPieces pieces;
    private final ReadScheduler disk;
    private final EvictedBatches evicted;
    private final Network network;
    private final Executor readers;
    private final Executor engine;

    /** By asker, and then by its number for the query. */
    private final Map<Integer, Map<Long, Job>> jobs = new HashMap<>();

    private long tick;
    private long probeAtTick;

    PieceServer(
            LocalPieces pieces,
            ReadScheduler disk,
            EvictedBatches evicted,
            Network network,
            Executor readers,
            Executor engine) {
        this.pieces = pieces;
        this.disk = disk;
        this.evicted = evicted;
        this.network = network;
        this.readers = readers;
        this.engine = engine;
    }

    void onQuery(int asker, PieceQuery query) {
        Map<Long, Job> own = jobsOf(asker);
        if (own.containsKey(query.id())) {
            return;
        }
        Replica replica = pieces.answering(query);
        if (replica == null || own.size() >= MAX_PER_ASKER) {
            network.send(asker, new PieceRefusal(query.id()));
            return;
        }
        Job job = new Job(asker, query, replica, tick + PieceClient.DEADLINE_TICKS);
        own.put(query.id(), job);
        readers.execute(() -> {
            PieceAnswer answer = PieceLookups.fromMemory(replica, query);
            engine.execute(answer == null ? () -> readFromDisk(job) : () -> finish(job, answer));
        });
    }

    private void readFromDisk(Job job) {
        PieceQuery query = job.query;
        if (jobsOf(job.asker).get(query.id()) != job) {
            return;
        }
        if (needsStalledBucket(job)) {
            if (tick < probeAtTick) {
                refuse(job);
                return;
            }
            // Its download goes on after the next tick has refused it, and shows when the bucket is back.
            probeAtTick = tick + Ticks.PER_SECOND;
        }
        CompletableFuture<PieceAnswer> result = PieceLookups.fromStorage(job.replica, query, evicted, disk);
        job.diskRead = result;
        // The store has reported any damage for repair, and the asker will try another replica.
        result.exceptionally(_ -> new PieceRefusal(query.id())).thenAcceptAsync(answer -> finish(job, answer), engine);
    }

    /** Such a query would keep its place in the asker's {@link QueryWindow}, which reads from disks need too. */
    private boolean needsStalledBucket(Job job) {
        return evicted.isStalled()
                && job.query instanceof ReadPiece read
                && evicted.holds(job.replica, read.piece().pieceId(), read.offset());
    }

    private void refuse(Job job) {
        cancel(job.asker, job.query.id());
        network.send(job.asker, new PieceRefusal(job.query.id()));
    }

    private void finish(Job job, PieceAnswer answer) {
        PieceQuery query = job.query;
        if (jobsOf(job.asker).remove(query.id(), job)) {
            // A search passes silently over whatever was trimmed or dropped under it.
            boolean stillHeld = pieces.answering(query) == job.replica;
            network.send(job.asker, stillHeld ? answer : new PieceRefusal(query.id()));
        }
    }

    void cancel(int asker, long id) {
        if (jobsOf(asker).remove(id) instanceof Job job && job.diskRead != null) {
            job.diskRead.cancel(false);
        }
    }

    private Map<Long, Job> jobsOf(int asker) {
        return jobs.computeIfAbsent(asker, _ -> new HashMap<>());
    }

    void tick() {
        tick++;
        if (jobs.isEmpty()) {
            return;
        }
        for (Job job :
                jobs.values().stream().flatMap(own -> own.values().stream()).toList()) {
            if (job.untilTick <= tick) {
                cancel(job.asker, job.query.id());
            } else if (needsStalledBucket(job)) {
                refuse(job);
            }
        }
    }
}
