package quire.storage.checkpoint;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import quire.storage.StoreConfig;
import quire.storage.checkpoint.CheckpointWriter.Draft;
import quire.storage.checkpoint.CheckpointWriter.Inventory;
import quire.storage.disk.DiskFullException;
import quire.storage.index.Memtable;
import quire.storage.log.LogWriter;
import quire.storage.log.RetiredFiles;
import quire.storage.runtime.TaskRunner;

/**
 * Takes checkpoints, one at a time, in four steps:
 *
 * <ol>
 *   <li>The background thread notes which files are in use, and which are {@link RetiredFiles}.
 *   <li>The engine thread notes the replicas' states. They are no older than the trims that retired those files.
 *       If it must encode several large states whole, it takes a tick for each. While the log is busy, it spreads the rest over several flushes.
 *   <li>The log is flushed up to that moment.
 *   <li>The background thread moves the memtables to the index, writes the checkpoint and deletes the retired files.
 * </ol>
 */
public final class Checkpointer {
    /** With little traffic, how long the log goes without one. */
    private static final long INTERVAL_MILLIS = 5_000;
    /** Replaying a record costs about as much as replaying this many bytes. */
    private static final int RECORD_WEIGHT_BYTES = 512;
    /** In a JVM that has just started it costs far more, so this many call for a checkpoint however small they are. */
    private static final int MAX_RECORDS = 6000;

    /** But not so often that checkpoints take much of a busy engine's time. */
    private static final int LEAST_TICKS_FOR_RECORDS = 3;

    /** With fewer, flushes are too rare to pace a draft, and few writes would meet a long turn. */
    private static final int BUSY_RECORDS_PER_TICK = 10;

    /** Encoding so much holds the engine for under a millisecond. */
    private static final int MOST_BYTES_PER_TURN = 16 << 10;

    private final CheckpointWriter writer;
    private final CheckpointFiles pair;
    private final LogWriter log;
    private final RetiredFiles retired;
    private final TaskRunner tasks;
    private final StoreConfig config;

    private boolean running;
    private @Nullable Inventory awaitingStates;
    private @Nullable Inventory awaitingTurn;
    private @Nullable Draft awaitingFlush;
    private @Nullable Draft awaitingSpace;
    private long ticksSinceStart = LEAST_TICKS_FOR_RECORDS;
    private long recordsAtLastTick;
    private boolean isBusy;
    private long doneWork;
    private long doneRecords;
    private long cleanAtMillis;
    private long compareAtMillis = Long.MIN_VALUE;

    public Checkpointer(
            CheckpointWriter writer,
            CheckpointFiles pair,
            LogWriter log,
            RetiredFiles retired,
            TaskRunner tasks,
            StoreConfig config) {
        this.writer = writer;
        this.pair = pair;
        this.log = log;
        this.retired = retired;
        this.tasks = tasks;
        this.config = config;
    }

    /** What was replayed counts as not yet checkpointed. */
    public void goOnFrom(DiskRecovery recovery) {
        writer.goOnFrom(recovery);
        doneWork = work() - recovery.replayedBytes() - recovery.replayedRecords() * RECORD_WEIGHT_BYTES;
        doneRecords = -recovery.replayedRecords();
    }

    /** Does all the steps on the calling thread, for a store that is still being opened. */
    public void checkpointNow() throws IOException {
        Draft draft = writer.draft(writer.takeInventory(), work(), Long.MAX_VALUE);
        writer.write(draft);
        finish(draft);
    }

    /** What a restart would have to replay now, in bytes or their equal in records. */
    public long replayWork() {
        return work() - doneWork;
    }

    private boolean isTailLong() {
        return replayWork() >= config.checkpointBytes()
                || (log.records() - doneRecords >= MAX_RECORDS && ticksSinceStart >= LEAST_TICKS_FOR_RECORDS);
    }

    private long work() {
        return log.endAddress() + log.records() * RECORD_WEIGHT_BYTES;
    }

    public void tick(long nowMillis, boolean isShortOfSpace) {
        ticksSinceStart++;
        isBusy = log.records() - recordsAtLastTick >= BUSY_RECORDS_PER_TICK;
        recordsAtLastTick = log.records();
        if (awaitingTurn != null) {
            draftSome(awaitingTurn);
        } else if (awaitingStates != null) {
            draftSome(awaitingStates);
        }
        if (awaitingSpace != null) {
            awaitingFlush = awaitingSpace;
            awaitingSpace = null;
            noteFlush();
        }
        if (nowMillis >= compareAtMillis) {
            compareAtMillis = nowMillis + config.scrubEveryMillis();
            tasks.inBackground(pair::compareAll);
        }

        boolean changed = replayWork() > 0
                || pair.isDamaged()
                || pair.isBeingRenewed()
                || retired.bytes() > 0
                || writer.hasNewCommits();
        if (running || !changed || nowMillis < cleanAtMillis) {
            cleanAtMillis = nowMillis;
        } else if (nowMillis - cleanAtMillis >= INTERVAL_MILLIS
                || pair.isDamaged()
                || isTailLong()
                || retired.bytes() >= (isShortOfSpace ? 1 : config.segmentBytes() / 8)) {
            start();
        }
    }

    public void noteFlush() {
        if (awaitingTurn instanceof Inventory inventory) {
            awaitingTurn = null;
            // After the acknowledgements that this flush allows.
            tasks.onEngine(() -> draftSome(inventory));
        }
        Draft draft = awaitingFlush;
        if (draft != null && draft.checkpoint().logAddress() <= log.flushedAddress()) {
            awaitingFlush = null;
            tasks.inBackground(() -> {
                try {
                    writer.write(draft);
                } catch (DiskFullException e) {
                    tasks.onEngine(() -> awaitingSpace = draft);
                    return;
                }
                tasks.onEngine(() -> {
                    finish(draft);
                    noteFlush();
                });
            });
        } else if (!running && isTailLong()) {
            start();
        }
    }

    private void start() {
        running = true;
        ticksSinceStart = 0;
        tasks.inBackground(() -> {
            Inventory inventory = writer.takeInventory();
            tasks.onEngine(() -> draftSome(inventory));
        });
    }

    /** The rest waits for a tick or a flush. The engine runs dozens of tasks in a row, and would read no socket between these. */
    private void draftSome(Inventory inventory) {
        awaitingStates = null;
        awaitingTurn = null;
        int carriedBytes = config.checkpointBytes() / 32;
        if (!writer.encodeAhead(inventory, config.checkpointBytes() / 4)) {
            awaitingStates = inventory;
        } else if (isBusy
                && !writer.prepareSome(inventory, carriedBytes, Math.min(carriedBytes, MOST_BYTES_PER_TURN))) {
            awaitingTurn = inventory;
        } else {
            awaitingFlush = writer.draft(inventory, work(), carriedBytes);
            log.flush();
            noteFlush();
        }
    }

    private void finish(Draft draft) {
        draft.memtables().forEach(Memtable.Taken::indexed);
        doneWork = draft.work();
        doneRecords = draft.records();
        running = false;
    }
}
