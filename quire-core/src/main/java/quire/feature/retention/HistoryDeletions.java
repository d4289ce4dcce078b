package quire.feature.retention;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import quire.feature.retention.LimitCheck.Due;
import quire.model.Network;
import quire.model.Outcome;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.entry.Payload;
import quire.partition.Partition;
import quire.spi.ControlLog;
import quire.spi.JournalContext;

/**
 * Clients' requests to one leader to delete records up to an offset that lies in an earlier piece. Each is answered by
 * what the committed state shows, and by nothing else.
 */
final class HistoryDeletions {
    private static final int PATIENCE_TICKS = Ticks.ofMillis(3000);
    private static final int RETRY_TICKS = Ticks.ofMillis(500);

    private record Request(Partition piece, long offset, long firstTick, CompletableFuture<Outcome> done) {}

    private final JournalContext journal;
    private final ControlLog log;
    private final Network network;
    private List<Request> waiting = new ArrayList<>();
    private long tick;

    HistoryDeletions(JournalContext journal, ControlLog log, Network network) {
        this.journal = journal;
        this.log = log;
        this.network = network;
    }

    /** Requests wait for the tick, so that one for many partitions takes few messages and entries. */
    CompletableFuture<Outcome> deleteBefore(Partition open, long offset) {
        var request = new Request(open, offset, tick + 1, new WatchedFuture<>());
        waiting.add(request);
        return request.done();
    }

    void tick() {
        tick++;
        if (waiting.isEmpty()) {
            return;
        }
        // A request may list one partition any number of times, and the highest offset serves for all.
        Map<Partition, Long> due = new LinkedHashMap<>();
        for (Request request : takeWaiting()) {
            Partition piece = request.piece();
            long waited = tick - request.firstTick();
            if (piece.firstRetainedOffset() >= request.offset()) {
                request.done().complete(Outcome.OK);
            } else if (piece.piece().sealed() || journal.replica().state().partition(piece.id()) != piece) {
                request.done().complete(Outcome.NOT_LEADER);
            } else if (waited >= PATIENCE_TICKS) {
                request.done().complete(Outcome.TIMED_OUT);
            } else {
                waiting.add(request);
                if (waited % RETRY_TICKS == 0) {
                    due.merge(piece, request.offset(), Math::max);
                }
            }
        }
        var batch = new HistoryTrimBatch(journal);
        due.forEach((piece, offset) -> batch.trim(piece, offset, RetentionLimits.NONE));
        HistoryTrimmer.append(batch.wholePieces().stream().map(Due::trim).toList(), log);
        due.forEach((piece, offset) -> {
            if (!piece.piece().gaps().from(offset).equals(piece.piece().gaps())) {
                log.appendControl(new Payload.TrimGaps(piece.id(), offset));
            }
        });
        batch.sendQuestions(network);
    }

    /** The leadership is over. */
    void end() {
        takeWaiting().forEach(request -> request.done().complete(Outcome.NOT_LEADER));
    }

    private List<Request> takeWaiting() {
        List<Request> taken = waiting;
        waiting = new ArrayList<>();
        return taken;
    }
}
