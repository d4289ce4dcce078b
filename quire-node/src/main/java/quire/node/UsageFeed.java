package quire.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import quire.broker.Broker;
import quire.model.ByteWriter;
import quire.model.Member;
import quire.node.UsageShare.Row;

/** Sends one share to one run of a keeper, whose next run may have another disk. Only the given thread may call it. */
final class UsageFeed {
    private static final int ROWS_AT_ONCE = 5000;

    /** A keeper declines once merely because its metadata is a moment behind. */
    private static final int FAILURES_THAT_COUNT = 2;

    final Member keeper;
    private final UsageShare share;
    private final Broker broker;
    private final Executor thread;
    private long confirmedChange;
    private long failuresInARow;
    private CompletableFuture<Void> sending = completedFuture(null);

    UsageFeed(UsageShare share, Member keeper, Broker broker, Executor thread) {
        this.share = share;
        this.keeper = keeper;
        this.broker = broker;
        this.thread = thread;
    }

    static byte[] message(UsageShare.Id id, List<Row> rows) {
        return new ByteWriter()
                .int32(id.node())
                .int64(id.sinceMillis())
                .structs(rows, (row, out) -> row.totals().write(out))
                .toArray();
    }

    boolean isFailing() {
        return failuresInARow >= FAILURES_THAT_COUNT;
    }

    /** Gives whether the keeper has confirmed the share as it is now. */
    CompletableFuture<Boolean> send() {
        long wanted = share.lastChange();
        // What is on its way may be older than what is wanted.
        return sending.thenCompose(_ -> sendUnlessBusy(wanted)).thenApply(_ -> confirmedChange >= wanted);
    }

    private CompletableFuture<Void> sendUnlessBusy(long wanted) {
        if (sending.isDone()) {
            sending = sendUpTo(wanted);
        }
        return sending;
    }

    private CompletableFuture<Void> sendUpTo(long wanted) {
        if (confirmedChange >= wanted) {
            return completedFuture(null);
        }
        List<Row> rows = share.changedAfter(confirmedChange, ROWS_AT_ONCE);
        long upTo =
                rows.size() < ROWS_AT_ONCE ? share.lastChange() : rows.getLast().change();
        return broker.copyUsage(keeper.node(), message(share.id, rows))
                .thenComposeAsync(
                        answer -> {
                            if (answer.isEmpty()) {
                                failuresInARow++;
                                return completedFuture(null);
                            }
                            failuresInARow = 0;
                            confirmedChange = upTo;
                            return sendUpTo(wanted);
                        },
                        thread);
    }
}
