package quire.broker.metadata;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import quire.broker.engine.NodeContext;
import quire.broker.metadata.AdminCallQueue.Exchange;
import quire.controller.admin.AdminCallers;
import quire.model.AdminCommand;
import quire.model.AdminResult;
import quire.model.AdminResult.Code;
import quire.model.Catalog;
import quire.model.JournalRow;
import quire.model.Ticks;
import quire.protocol.ControlMessage.AdminReply;

/** This node's requests to the controller: sent again when it changes, answered once the local metadata shows them. Each tenant has an {@link AdminCallQueue} of its own, and so waits for no other. */
public final class AdminCalls {
    private static final int REPEAT_TICKS = 2 * Ticks.PER_SECOND;
    private static final int SYNC_TIMEOUT_MILLIS = 1000;

    private final NodeContext node;
    private final Map<String, AdminCallQueue> lines = new LinkedHashMap<>();
    private final AdminCallQueue syncs = new AdminCallQueue(AdminCallers.NODE);
    private final AdminCallQueue producerIds = new AdminCallQueue(AdminCallers.NODE);

    /** The lines that have a request out, by its id, oldest first. */
    private final SequencedMap<Long, AdminCallQueue> asking = new LinkedHashMap<>();

    private final List<CompletableFuture<Boolean>> nextSync = new ArrayList<>();
    private boolean syncing;
    private long tick;

    public AdminCalls(NodeContext node) {
        this.node = node;
    }

    public void call(List<AdminCommand> commands, long timeoutMillis, Consumer<List<AdminResult>> done) {
        if (commands.isEmpty()) {
            done.accept(List.of());
            return;
        }
        Catalog catalog = node.cluster().catalog();
        String caller = AdminCallers.of(commands, catalog);
        int most = AdminCallers.mostCommandsAtOnce(caller, catalog.tenants());
        AdminCallQueue line = lines.computeIfAbsent(caller, AdminCallQueue::new);
        if (line.waitingCommands() + commands.size() <= most) {
            enqueue(line, commands, timeoutMillis, done);
            return;
        }
        AdminResult refusal = commands.size() > most
                ? AdminResult.refused(Code.OVER_QUOTA, "one call may make at most " + most + " changes; none was made")
                : AdminResult.refused(Code.THROTTLED, "too many earlier changes are waiting; try again");
        done.accept(Collections.nCopies(commands.size(), refusal));
    }

    void reserveProducerIds(int count, long timeoutMillis, Consumer<List<AdminResult>> done) {
        enqueue(producerIds, List.of(new AdminCommand.ReserveProducerIds(count)), timeoutMillis, done);
    }

    /** Answers come on a later task, since a caller that calls again at once would find its line half changed. */
    private void enqueue(
            AdminCallQueue line, List<AdminCommand> commands, long timeoutMillis, Consumer<List<AdminResult>> done) {
        line.add(
                commands,
                tick + Ticks.ofMillis(Math.min(timeoutMillis, Integer.MAX_VALUE)),
                results -> node.host().engine().execute(() -> done.accept(results)));
        proceed(line);
    }

    private void proceed(AdminCallQueue line) {
        while (line.exchange() == null && !line.isIdle()) {
            long id = node.nextRequestId();
            long floor = asking.isEmpty() ? id : asking.firstEntry().getKey();
            if (line.begin(id, floor, tick) != null) {
                asking.put(id, line);
                send(line);
            }
        }
    }

    /** Those who ask while a sync is out share the next one, since the answer to that one may predate them. */
    public void sync(CompletableFuture<Boolean> result) {
        nextSync.add(result);
        startSync();
    }

    private void startSync() {
        if (syncing || nextSync.isEmpty()) {
            return;
        }
        syncing = true;
        List<CompletableFuture<Boolean>> served = List.copyOf(nextSync);
        nextSync.clear();
        enqueue(syncs, List.of(new AdminCommand.Sync()), node.hearsController() ? SYNC_TIMEOUT_MILLIS : 0, results -> {
            syncing = false;
            served.forEach(result -> result.complete(results.getFirst().isOk()));
            startSync();
        });
    }

    public void onReply(AdminReply reply) {
        if (asking.get(reply.id()) instanceof AdminCallQueue line && line.exchange() instanceof Exchange exchange) {
            exchange.reply = exchange.reply == null ? reply : exchange.reply;
            answerIfReady(line);
        }
    }

    public void answerReady() {
        List.copyOf(asking.values()).forEach(this::answerIfReady);
    }

    private void answerIfReady(AdminCallQueue line) {
        if (line.exchange() instanceof Exchange exchange
                && exchange.reply instanceof AdminReply reply
                && reply.version() <= node.cluster().version()) {
            asking.remove(reply.id());
            line.finish(exchange, reply.results());
            proceed(line);
        }
    }

    public void onNewController() {
        asking.values().forEach(this::send);
    }

    public void tick() {
        tick++;
        for (long id : List.copyOf(asking.keySet())) {
            AdminCallQueue line = Objects.requireNonNull(asking.get(id));
            line.expire(tick);
            if (!(line.exchange() instanceof Exchange exchange)) {
                asking.remove(id);
                proceed(line);
            } else if ((tick - exchange.sentTick) % REPEAT_TICKS == 0) {
                send(line);
            }
        }
        lines.values().removeIf(AdminCallQueue::isIdle);
    }

    private void send(AdminCallQueue line) {
        if (line.exchange() instanceof Exchange exchange
                && exchange.reply == null
                && node.contact().node() != JournalRow.NOBODY) {
            node.send(node.contact().node(), exchange.request);
        }
    }
}
