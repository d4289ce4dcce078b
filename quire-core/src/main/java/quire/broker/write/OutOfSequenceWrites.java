package quire.broker.write;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quire.broker.AppendResult;
import quire.broker.LedJournal;
import quire.broker.status.Telemetry;
import quire.broker.write.LogSearches.Key;
import quire.feature.producers.Sequencer;
import quire.model.Outcome;
import quire.model.entry.BatchBytes;
import quire.spi.BatchSource;
import quire.spi.CleanerHost;

/** Answers the batches that neither follow their producer's last one nor repeat a recent one. */
final class OutOfSequenceWrites {
    private final LedJournal led;
    private final BatchSource archives;
    private final LogSearches searches;
    private final CleanerHost inflater;
    private final Executor engine;
    private final Telemetry telemetry;

    OutOfSequenceWrites(
            LedJournal led,
            BatchSource archives,
            LogSearches searches,
            CleanerHost inflater,
            Executor engine,
            Telemetry telemetry) {
        this.engine = engine;
        this.led = led;
        this.archives = archives;
        this.searches = searches;
        this.inflater = inflater;
        this.telemetry = telemetry;
    }

    /** Only in this epoch: in between, it may have sent an earlier batch to another leader. */
    boolean hasGoneBack(ProducedBatch write) {
        return write.retry().wentBackInEpoch() == write.route().clientEpoch(led.epoch());
    }

    /**
     * Some clients can't survive "out of order", so it is said only once no earlier batch can still be on its way, and none
     * can have gone to a newer leader.
     */
    void refuse(ProducedBatch write) {
        AppendResult refusal = hasGoneBack(write)
                ? AppendResult.refused(Outcome.OUT_OF_ORDER_SEQUENCE)
                : AppendResult.early(write.route().clientEpoch(led.epoch()));
        led.confirm()
                .thenAccept(leading ->
                        write.refuse(leading ? refusal : AppendResult.refused(Outcome.NOT_LEADER), telemetry));
    }

    /**
     * Five remembered batches are not always enough. A Java producer that learns of a new leader sends it fresh batches while
     * five are still waiting at the old one, and repeats those only later. What the search finds is committed, so the answer
     * holds even if this node has stopped leading by then.
     */
    void answerFromLog(ProducedBatch write, Sequencer.OldRepeat repeat, Consumer<ProducedBatch> judgeAgain) {
        if (repeat.latestOffset() >= led.nextOffset(write.pieceId())) {
            write.refuse(Outcome.TIMED_OUT, telemetry);
            return;
        }
        searches.await(
                write,
                Key.ofOriginal(write),
                LogSearch.class,
                () -> LogSearch.forOriginal(write, repeat.latestOffset(), inflater),
                (searched, search) -> {
                    if (searched.retry().style().reusesSequences()) {
                        confirmOrJudgeAgain(searched, search, judgeAgain);
                    } else {
                        search.compareMessages(searched, engine)
                                .thenRun(() -> answerAfterLeg(searched, search, repeat));
                    }
                });
    }

    private void confirmOrJudgeAgain(ProducedBatch write, LogSearch search, Consumer<ProducedBatch> judgeAgain) {
        if (search.originalOf(write) instanceof BatchBytes original) {
            confirm(write, original);
        } else if (search.isFinished()) {
            judgeAgain.accept(write);
        } else {
            write.refuse(Outcome.TIMED_OUT, telemetry);
        }
    }

    private void confirm(ProducedBatch write, BatchBytes original) {
        DuplicateBatches.acknowledge(led, write, original.baseOffset());
    }

    boolean isNotInLog(ProducedBatch write) {
        return !searches.isEmpty()
                && searches.get(write.topic().tenant(), Key.ofOriginal(write)) instanceof LogSearch search
                && search.isFinished()
                && search.originalOf(write) == null;
    }

    private void answerAfterLeg(ProducedBatch write, LogSearch search, Sequencer.OldRepeat repeat) {
        boolean isMissing = search.found() == null;
        // Neither "stored" nor "out of order" would be known to be true.
        boolean isUnknowable = isMissing && repeat.wasEvicted() && LogSearch.startOfOriginals(led, write.pieceId()) > 0;
        if (search.originalOf(write) instanceof BatchBytes original) {
            confirm(write, original);
        } else if (isMissing && repeat.isCertain()) {
            write.done().accept(new AppendResult(Outcome.ALREADY_STORED, -1, -1));
        } else if (search.isFinished() && !isUnknowable) {
            refuse(write);
        } else {
            write.refuse(Outcome.TIMED_OUT, telemetry);
        }
    }

    /** What a finished {@link #recall} has found of the write's producer. */
    Sequencer.@Nullable Recalled recalled(ProducedBatch write) {
        if (searches.isEmpty()) {
            return null;
        }
        return recalled(write, true) instanceof Sequencer.Recalled thorough ? thorough : recalled(write, false);
    }

    private Sequencer.@Nullable Recalled recalled(ProducedBatch write, boolean isThorough) {
        return searches.get(write.topic().tenant(), Key.ofProducer(write, isThorough)) instanceof ArchiveSearch search
                        && search.isFinished()
                ? new Sequencer.Recalled(search.found(), isThorough, search.unsearched())
                : null;
    }

    /** Looks for the row of the write's producer, and then has the write judged again. */
    void recall(ProducedBatch write, Sequencer.MayBeForgotten where, Consumer<ProducedBatch> judgeAgain) {
        searches.await(
                write,
                Key.ofProducer(write, where.isThorough()),
                ArchiveSearch.class,
                () -> new ArchiveSearch(archives, write, where.ranges()),
                (searched, search) -> {
                    if (search.isFinished()) {
                        judgeAgain.accept(searched);
                    } else {
                        searched.refuse(Outcome.TIMED_OUT, telemetry);
                    }
                });
    }

    /** What was found of its producer, and of its sequence, is now out of date. */
    void onAppended(ProducedBatch write) {
        if (!searches.isEmpty()) {
            searches.forget(write.topic().tenant(), Key.ofProducer(write, false));
            searches.forget(write.topic().tenant(), Key.ofProducer(write, true));
            searches.forget(write.topic().tenant(), Key.ofOriginal(write));
        }
    }

    void tick() {
        searches.tick();
    }

    void refuseAll(Outcome outcome) {
        searches.refuseAll(outcome);
    }
}
