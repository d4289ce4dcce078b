package quire.broker.status;

import java.util.List;
import quire.broker.BrokerStatus.Counters;
import quire.broker.BrokerStatus.TenantLoad;
import quire.broker.BusiestTenants;
import quire.model.Histogram;
import quire.model.entry.BatchBytes;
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
    private final Histogram.Recorder ackLatency = new Histogram.Recorder();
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

    public void acknowledged(String tenant, BatchBytes batch, long tookNanos) {
        writers.add(tenant, batch.length());
        batches++;
        messages += batch.recordCount();
        bytes += batch.length();
        ackLatency.record(tookNanos);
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
                ackLatency.snapshot(),
                failovers.durations());
    }

    public List<TenantLoad> busiestTenants() {
        return writers.rates();
    }
}
