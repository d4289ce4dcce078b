package quire.broker.write;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import quire.broker.Host;
import quire.broker.LedJournal;
import quire.broker.replica.LeaderLog;
import quire.broker.replica.LocalJournal;
import quire.broker.status.Telemetry;
import quire.feature.producers.Sequencer;
import quire.feature.transactions.partition.JournalTransactions;
import quire.feature.transactions.partition.TransactionGate;
import quire.flow.InFlightWindow;
import quire.flow.WriteWaits;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.spi.BatchSource;

/** Makes each new leader's write path, over the limits that all of the node's leaders share. */
public final class WritePathFactory {

    private final InFlightWindow quietWindow;
    private final InFlightWindow hotWindow;
    private final SpaceAdmission space;
    private final ClusterState cluster;
    private final BatchSource archives;
    private final BooleanSupplier isDiskBacklogged;
    private final Host host;
    private final Telemetry telemetry;
    private final WriteWaits waits;
    private final LongConsumer quietDelays;

    public WritePathFactory(
            InFlightWindow quietWindow,
            InFlightWindow hotWindow,
            SpaceAdmission space,
            ClusterState cluster,
            BatchSource archives,
            BooleanSupplier isDiskBacklogged,
            Host host,
            Telemetry telemetry,
            WriteWaits waits,
            LongConsumer quietDelays) {
        this.quietWindow = quietWindow;
        this.hotWindow = hotWindow;
        this.space = space;
        this.cluster = cluster;
        this.archives = archives;
        this.isDiskBacklogged = isDiskBacklogged;
        this.host = host;
        this.telemetry = telemetry;
        this.waits = waits;
        this.quietDelays = quietDelays;
    }

    public WritePath create(LocalJournal journal, LeaderLog log, LedJournal view, Runnable settleSoon) {
        var searches = new LogSearches(view, host.engine(), telemetry);
        var sequencer = new Sequencer(journal.replica().state());
        TransactionGate gate = journal.parts().get(JournalTransactions.class).lead(log, sequencer);
        return new WritePath(
                journal.id(),
                log,
                journal.parts(),
                sequencer,
                cluster,
                space,
                new WaitForRoom(journal, log, space, host::elapsedNanos),
                inFlightWrites(journal, view),
                new OutOfSequenceWrites(view, archives, searches, host.cleanerHost(), host.engine(), telemetry),
                new TransactionalWrites(gate, sequencer, telemetry),
                settleSoon,
                telemetry,
                cause -> waits.note(cause, journal.row().kind()),
                host::elapsedNanos);
    }

    /** A hot journal's delays are mostly its wait for a link, which says nothing of what anyone else feels. */
    private InFlightWrites inFlightWrites(LocalJournal journal, LedJournal view) {
        boolean isHot = journal.row().kind() == JournalKind.HOT;
        return new InFlightWrites(
                journal.replica(),
                journal.row().kind(),
                view,
                isHot ? hotWindow : quietWindow,
                isHot ? _ -> {} : quietDelays,
                isDiskBacklogged,
                host::elapsedNanos,
                telemetry);
    }
}
