package quire.broker.admission;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import quire.broker.Host;
import quire.broker.LedJournal;
import quire.broker.replica.LeaderLog;
import quire.broker.replica.LocalJournal;
import quire.broker.status.Telemetry;
import quire.model.Catalog;
import quire.partition.Sequencer;

/** Makes each new leader's write path, over the limits that all of the node's leaders share. */
public final class WritePathFactory {
    private final InFlightWindow window;
    private final SpaceAdmission space;
    private final Catalog catalog;
    private final BooleanSupplier isDiskBacklogged;
    private final Host host;
    private final Telemetry telemetry;
    private final LongConsumer ackLatencies;

    public WritePathFactory(
            InFlightWindow window,
            SpaceAdmission space,
            Catalog catalog,
            BooleanSupplier isDiskBacklogged,
            Host host,
            Telemetry telemetry,
            LongConsumer ackLatencies) {
        this.window = window;
        this.space = space;
        this.catalog = catalog;
        this.isDiskBacklogged = isDiskBacklogged;
        this.host = host;
        this.telemetry = telemetry;
        this.ackLatencies = ackLatencies;
    }

    public WritePath create(LocalJournal journal, LeaderLog log, LedJournal view, WriteRefusals refusals) {
        return new WritePath(
                journal.id(),
                log,
                new Sequencer(journal.replica().state(), refusals.turnedAway()),
                catalog,
                space,
                new InFlightWrites(
                        journal.replica(), window, isDiskBacklogged, host::elapsedNanos, telemetry, ackLatencies),
                new OutOfSequenceWrites(view, host.engine(), telemetry),
                refusals,
                host::elapsedNanos);
    }
}
