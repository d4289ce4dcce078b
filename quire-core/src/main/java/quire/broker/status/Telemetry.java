package quire.broker.status;

import java.util.List;
import quire.broker.BrokerStatus.Counters;
import quire.broker.BrokerStatus.PartitionLoad;
import quire.broker.BrokerStatus.Traffic;
import quire.broker.BusiestTenants;
import quire.model.entry.BatchBytes;
import quire.model.metadata.JournalKind;
import quire.protocol.NodeReport.Commits;
import quire.spi.EngineConfig;

/** What the engine counts for operators. Plain fields, since only its thread touches them. */
public final class Telemetry {
    public long refusals;
    public long inSyncChanges;
    public long replicationMessages;
    public long copiedBytes;
    public long metadataCommits;
    public long metadataBytes;
    private long batches;
    private long messages;
    private long bytes;
    private long takeovers;
    private final AckLatency ackLatency = new AckLatency();
    private final FailoverTimer failovers;
    private final Timeline timeline = new Timeline();
    private final BusiestTenants writers = new BusiestTenants();
    private Commits reported = new Commits(0, 0);

    public Telemetry(EngineConfig config) {
        this.failovers = new FailoverTimer(config);
    }

    public FailoverTimer failovers() {
        return failovers;
    }

    public Timeline timeline() {
        return timeline;
    }

    public void acknowledged(String tenant, BatchBytes batch, JournalKind kind, long tookNanos) {
        writers.add(tenant, batch.length());
        batches++;
        messages += batch.recordCount();
        bytes += batch.length();
        ackLatency.record(kind, tookNanos);
    }

    /** Those since the last call. */
    public Commits takeCommits() {
        Commits before = reported;
        reported = new Commits(batches, ackLatency.sumMicros());
        return new Commits(batches - before.batches(), reported.micros() - before.micros());
    }

    void tookOver(int journal, long nowNanos) {
        takeovers++;
        failovers.onServing(journal, nowNanos);
    }

    public void tick(long nowNanos) {
        failovers.tell(text -> timeline.noteOwn(text, nowNanos));
        writers.advanceTo(nowNanos);
        ackLatency.tick();
    }

    public Counters counters() {
        return new Counters(
                batches,
                messages,
                bytes,
                refusals,
                takeovers,
                inSyncChanges,
                replicationMessages,
                copiedBytes,
                metadataCommits,
                metadataBytes,
                ackLatency.all(),
                failovers.durations());
    }

    public BusiestTenants writers() {
        return writers;
    }

    public Traffic traffic(List<PartitionLoad> busiestPartitions) {
        return new Traffic(ackLatency.sinceStart(), ackLatency.recent(), busiestPartitions);
    }
}
