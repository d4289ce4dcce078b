package quire.bench.side;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import quire.bench.load.Layout;
import quire.bench.load.Payloads;
import quire.bench.load.Workload;
import quire.bench.report.SideResult;
import quire.bench.wire.ClientNetwork;
import quire.bench.wire.Cluster;
import quire.bench.wire.RequestSender;

/** The side loads of one run, and what they share. */
public final class SideLoads implements AutoCloseable {
    final Workload workload;
    final Layout layout;
    final Cluster cluster;
    final Payloads payloads;
    private final Duration patience;
    private final ClientNetwork network;
    private final Map<String, SideLoad> loads = new TreeMap<>();

    public SideLoads(Workload workload, Layout layout, Duration patience) {
        this.workload = workload;
        this.layout = layout;
        this.patience = patience;
        network = new ClientNetwork("bench-side", workload.threads);
        cluster = new Cluster(
                new RequestSender(network.nextLoop(), workload.credentials().shared(), workload.requestTimeout),
                workload.bootstrapAddresses(),
                patience);
        payloads = new Payloads(workload.seed, 0, workload.messageBytes);
    }

    /** Does whatever must come before the run, such as writing a backlog. */
    public void prepare(SideOptions options) {
        if (!options.any()) {
            return;
        }
        int nodes = cluster.discover().size();
        if (options.groups > 0) {
            loads.put("groups", new GroupCommits(this, options.groups, options.commitInterval));
        }
        if (options.idleGroups > 0) {
            loads.put("idleGroups", new IdleGroups(this, options));
        }
        if (options.producerChurn > 0) {
            loads.put("producerChurn", new ProducerChurn(this, options.producerChurn, nodes));
        }
        if (options.monitorInterval != null) {
            loads.put("monitor", new Monitor(this, options.monitorInterval));
        }
        if (options.backlogReaders > 0) {
            loads.put("backlogReaders", new BacklogReaders(this, options.backlogReaders));
        }
        if (options.neighbour != null) {
            loads.put("neighbour", new Neighbour(this, options.neighbour, options, nodes));
        }
    }

    public void start(long measureFromNanos, long untilNanos) {
        loads.values().forEach(load -> load.start(measureFromNanos, untilNanos));
    }

    /** Waits for the operations under way. */
    public Map<String, SideResult> finish() {
        loads.values().forEach(SideLoad::end);
        Map<String, SideResult> results = new TreeMap<>();
        loads.forEach((name, load) -> results.put(name, load.finish(patience)));
        return results;
    }

    /** Among all shards' groups, the number of one of this shard's. */
    int groupNumber(int inShard) {
        return inShard * workload.shardCount() + workload.shardIndex();
    }

    /** A client with connections of its own. */
    RequestSender newCaller() {
        return new RequestSender(network.nextLoop(), workload.credentials().shared(), workload.requestTimeout);
    }

    EventLoop nextLoop() {
        return network.nextLoop();
    }

    @Override
    public void close() {
        loads.values().forEach(SideLoad::abandon);
        network.close();
    }
}
