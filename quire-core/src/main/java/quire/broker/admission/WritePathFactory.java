package quire.broker.admission;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import quire.broker.Host;
import quire.broker.LedJournal;
import quire.broker.replica.LeaderLog;
import quire.broker.replica.LocalJournal;
import quire.broker.status.Telemetry;
import quire.model.Catalog;
import quire.model.JournalKind;
import quire.partition.Sequencer;

/** Makes each new leader's write path, over the limits that all of the node's leaders share. */
public final class WritePathFactory {
    private final InFlightWindow quietWindow;
    private final InFlightWindow hotWindow;
    private final SpaceAdmission space;
    private final Catalog catalog;
    private final BooleanSupplier isDiskBacklogged;
    private final Host host;
    private final Telemetry telemetry;
    private final LongConsumer ackLatencies;

    public WritePathFactory(
            InFlightWindow quietWindow,
            InFlightWindow hotWindow,
            SpaceAdmission space,
            Catalog catalog,
            BooleanSupplier isDiskBacklogged,
            Host host,
            Telemetry telemetry,
            LongConsumer ackLatencies) {
        this.quietWindow = quietWindow;
        this.hotWindow = hotWindow;
        this.space = space;
        this.catalog = catalog;
        this.isDiskBacklogged = isDiskBacklogged;
        this.host = host;
        this.telemetry = telemetry;
        this.ackLatencies = ackLatencies;
    }

    public WritePath create(LocalJournal journal, LeaderLog log, LedJournal view, Runnable settleSoon) {
        return new WritePath(
                journal.id(),
                log,
                new Sequencer(journal.replica().state()),
                catalog,
                space,
                inFlightWrites(journal),
                new OutOfSequenceWrites(view, new LogSearches(view, host.engine(), telemetry), telemetry),
                settleSoon,
                telemetry,
                host::elapsedNanos);
    }

    /** A hot journal's delays are mostly its wait for a link, which says nothing of what anyone else feels. */
    private InFlightWrites inFlightWrites(LocalJournal journal) {
        boolean isHot = journal.row().kind() == JournalKind.HOT;
        return new InFlightWrites(
                journal.replica(),
                isHot ? hotWindow : quietWindow,
                isHot ? _ -> {} : this::onQuietCommit,
                isDiskBacklogged,
                host::elapsedNanos,
                telemetry,
                isHot ? _ -> {} : ackLatencies);
    }

    private void onQuietCommit(long delayNanos) {
        quietWindow.onCommit(delayNanos);
        hotWindow.onCommit(delayNanos);
    }
}
