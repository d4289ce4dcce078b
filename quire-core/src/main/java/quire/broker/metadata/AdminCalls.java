package quire.broker.metadata;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import quire.broker.link.NodeMessenger;
import quire.broker.metadata.AdminCallQueue.Exchange;
import quire.controller.admin.AdminCallers;
import quire.model.RequestCancellation;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.AdminResult.Code;
import quire.model.metadata.Catalog;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.protocol.ControlMessage.AdminReply;
import quire.spi.NodeService;
import quire.spi.PeerCalls;

/** This node's requests to the controller: sent again when it changes, answered once the local metadata shows them. Each tenant has an {@link AdminCallQueue} of its own, and so waits for no other. */
public final class AdminCalls implements NodeService {
    /** A request has no deadline of its own. It lasts for as long as anybody waits for a part of it. */
    private static final PeerCalls.Patience PATIENCE =
            new PeerCalls.Patience(PeerCalls.Patience.NEVER, 2 * Ticks.PER_SECOND);

    private static final int SYNC_TIMEOUT_MILLIS = 1000;

    private final ClusterState cluster;
    private final NodeMessenger messenger;
    private final Executor engine;
    private final VersionTimes versions;
    private final Map<String, AdminCallQueue> queues = new LinkedHashMap<>();
    private final AdminCallQueue syncs = new AdminCallQueue(AdminCallers.NODE);
    private final AdminCallQueue producerIds = new AdminCallQueue(AdminCallers.NODE);

    /** The queues that have a request out, oldest first. */
    private final SequencedMap<PeerCalls.Call, AdminCallQueue> asking = new LinkedHashMap<>();

    private long tick;

    public AdminCalls(ClusterState cluster, NodeMessenger messenger, Executor engine, LongSupplier nanos) {
        this.versions = new VersionTimes(cluster, nanos);
        this.cluster = cluster;
        this.messenger = messenger;
        this.engine = engine;
    }

    public void call(
            List<AdminCommand> commands,
            long timeoutMillis,
            RequestCancellation cancellation,
            Consumer<List<AdminResult>> done) {
        if (commands.isEmpty()) {
            done.accept(List.of());
            return;
        }
        if (commands.stream().anyMatch(AdminCommand.AboutDisks.class::isInstance) && hasOlderController()) {
            String reason = "the active controller, node %d, runs a release without this command; upgrade it first";
            done.accept(Collections.nCopies(
                    commands.size(), AdminResult.refused(Code.INVALID, reason.formatted(messenger.controller()))));
            return;
        }
        if (commands.stream().anyMatch(AdminCommand.ResetCapacity.class::isInstance)
                && !cluster.versions().allows(3)) {
            String reason = "this command needs cluster version 3; see `quire upgrade status`";
            done.accept(Collections.nCopies(commands.size(), AdminResult.refused(Code.INVALID, reason)));
            return;
        }
        Catalog catalog = cluster.catalog();
        String caller = AdminCallers.of(commands, catalog);
        int most = AdminCallers.mostCommandsAtOnce(caller, catalog.tenants());
        AdminCallQueue queue = queues.computeIfAbsent(caller, AdminCallQueue::new);
        if (queue.waitingCommands() + commands.size() <= most) {
            enqueue(queue, commands, timeoutMillis, cancellation, done);
            return;
        }
        AdminResult refusal = commands.size() > most
                ? AdminCallers.tooMany(most)
                : AdminResult.refused(Code.THROTTLED, "too many earlier changes are waiting; try again");
        done.accept(Collections.nCopies(commands.size(), refusal));
    }

    private boolean hasOlderController() {
        return cluster.versions()
                .buildOf(messenger.controller())
                .filter(build -> build.newest() < AdminCommand.AboutDisks.FIRST_VERSION)
                .isPresent();
    }

    void reserveProducerIds(int count, long timeoutMillis, Consumer<List<AdminResult>> done) {
        enqueue(
                producerIds,
                List.of(new AdminCommand.ReserveProducerIds(count)),
                timeoutMillis,
                RequestCancellation.CERTAIN,
                done);
    }

    /** Answers come on a later task, since a caller that calls again at once would find its queue half changed. */
    private void enqueue(
            AdminCallQueue queue,
            List<AdminCommand> commands,
            long timeoutMillis,
            RequestCancellation cancellation,
            Consumer<List<AdminResult>> done) {
        queue.add(
                commands,
                tick + Ticks.ofMillis(Math.min(timeoutMillis, Integer.MAX_VALUE)),
                cancellation,
                results -> engine.execute(() -> done.accept(results)));
        proceed(queue);
    }

    private void proceed(AdminCallQueue queue) {
        while (queue.exchange() == null && !queue.isIdle()) {
            PeerCalls.Call call = messenger.calls().open(AdminReply.class, PATIENCE, callerFor(queue));
            long floor = (asking.isEmpty() ? call : asking.firstEntry().getKey()).id();
            if (queue.begin(call.id(), floor, versions) == null) {
                call.end();
            } else {
                asking.put(call, queue);
                send(queue);
            }
        }
    }

    private PeerCalls.Caller<AdminReply> callerFor(AdminCallQueue queue) {
        return new PeerCalls.Caller<>() {
            @Override
            public void onReply(PeerCalls.Call call, int from, AdminReply reply) {
                call.end();
                Objects.requireNonNull(queue.exchange()).reply = reply;
                answerIfReady(call);
            }

            @Override
            public void onRepeat(PeerCalls.Call call) {
                send(queue);
            }
        };
    }

    /** Only for the {@link quire.spi.ReadBarrier}, which has callers share it. */
    public CompletableFuture<Boolean> sync() {
        CompletableFuture<Boolean> result = new WatchedFuture<>();
        enqueue(
                syncs,
                List.of(new AdminCommand.Sync()),
                messenger.hearsController() ? SYNC_TIMEOUT_MILLIS : 0,
                RequestCancellation.CERTAIN,
                results -> result.complete(results.getFirst().isOk()));
        return result;
    }

    @Override
    public void onMetadata() {
        List.copyOf(asking.keySet()).forEach(this::answerIfReady);
    }

    private void answerIfReady(PeerCalls.Call call) {
        if (asking.get(call) instanceof AdminCallQueue queue
                && queue.exchange() instanceof Exchange exchange
                && exchange.reply instanceof AdminReply reply
                && reply.version() <= cluster.version()) {
            asking.remove(call);
            queue.finish(exchange, reply.results());
            proceed(queue);
        }
    }

    public void onNewController() {
        asking.values().forEach(this::send);
    }

    @Override
    public void tick() {
        tick++;
        versions.tick();
        for (PeerCalls.Call call : List.copyOf(asking.keySet())) {
            AdminCallQueue queue = Objects.requireNonNull(asking.get(call));
            queue.expire(tick);
            if (queue.exchange() == null) {
                call.end();
                asking.remove(call);
                proceed(queue);
            }
        }
        queues.values().removeIf(AdminCallQueue::isIdle);
    }

    private void send(AdminCallQueue queue) {
        if (queue.exchange() instanceof Exchange exchange
                && exchange.reply == null
                && messenger.controller() != JournalRow.NOBODY) {
            messenger.send(messenger.controller(), exchange.request);
        }
    }
}
