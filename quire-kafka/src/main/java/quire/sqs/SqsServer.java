package quire.sqs;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.broker.ServingState;
import quire.feature.queues.SqsDesk;
import quire.kafka.KafkaConfig;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.net.HttpSocket;
import quire.kafka.net.Loop;
import quire.kafka.quota.Accounts;
import quire.model.WatchedFuture;
import quire.security.Tls;

/** Serves SQS's API on the client port's loops. */
public final class SqsServer {
    /** How long a dismissed client has to collect its last reply. */
    private static final int FAREWELL_MILLIS = 300;

    private static final int SWEEP_MILLIS = 1000;

    /** Amazon's other actions, which are about permissions, tags, and moving messages back from a dead-letter queue. */
    private static final Set<String> UNSUPPORTED = Set.of(
            "AddPermission",
            "RemovePermission",
            "TagQueue",
            "UntagQueue",
            "ListQueueTags",
            "StartMessageMoveTask",
            "CancelMessageMoveTask",
            "ListMessageMoveTasks");

    final PartitionLocator locator;
    final Accounts accounts;
    final KafkaConfig.Limits limits;
    final @Nullable Tls tls;
    final CallAudit audit;

    private final Map<String, Action> actions = new HashMap<>();
    private final Map<Loop, LoopConnections> byLoop = new HashMap<>();

    /** @param tls null while authentication is off */
    public SqsServer(
            SqsDesk desk,
            PartitionLocator locator,
            Accounts accounts,
            List<Loop> loops,
            KafkaConfig.Limits limits,
            @Nullable Tls tls) {
        this.locator = locator;
        this.accounts = accounts;
        this.limits = limits;
        this.tls = tls;
        this.audit = new CallAudit(accounts.refusals);

        desk.attach(new StoredMessages(accounts));
        var queues = new QueueAccess(locator);
        actions.putAll(new QueueActions(locator, queues, desk).byName());
        actions.putAll(new SendActions(queues, desk).byName());
        actions.putAll(new ReceiveActions(queues, desk).byName());
        loops.forEach(loop -> byLoop.put(loop, new LoopConnections(loop)));
        locator.broker().listen(new Broker.Listener() {
            @Override
            public void servingStateChanged(ServingState state) {
                if (!state.admitsClients()) {
                    var _ = dismissClients();
                }
            }
        });
    }

    /** On the socket's loop, before its first bytes are passed on. */
    public void serve(HttpSocket socket) {
        var connection = new SqsConnection(this, socket);
        Objects.requireNonNull(byLoop.get(socket.loop())).add(connection, socket);
        socket.channel().pipeline().addLast(SqsConnection.newDecoder(), connection);
    }

    Action action(String name) {
        if (actions.get(name) instanceof Action action) {
            return action;
        }
        throw UNSUPPORTED.contains(name)
                ? SqsError.UNSUPPORTED_OPERATION.because("Quire doesn't support the action " + name + ".")
                : SqsError.INVALID_ACTION.because("SQS has no action " + SqsException.quote(name) + ".");
    }

    /** Ends long polls, and closes each connection once it has had its reply. Any thread may call it. It completes within a moment. */
    public CompletableFuture<Void> dismissClients() {
        CompletableFuture<Void> closed = WatchedFuture.allOf(byLoop.values().stream()
                .map(each ->
                        WatchedFuture.completedFuture(each).thenComposeAsync(LoopConnections::dismissAll, each.loop))
                .toArray(CompletableFuture[]::new));
        return locator.clock().completeOnTimeout(closed, null, FAREWELL_MILLIS + 100, TimeUnit.MILLISECONDS);
    }

    /** For that loop's thread. It has a timer only while it has connections. */
    private static final class LoopConnections {
        final Loop loop;
        private final Map<SqsConnection, Channel> open = new LinkedHashMap<>();
        private boolean isSweepDue;

        LoopConnections(Loop loop) {
            this.loop = loop;
        }

        void add(SqsConnection connection, HttpSocket socket) {
            open.put(connection, socket.channel());
            socket.countConnection(1);
            socket.channel().closeFuture().addListener(_ -> {
                open.remove(connection);
                socket.countConnection(-1);
            });
            sweepLater();
        }

        private void sweepLater() {
            if (!isSweepDue && !open.isEmpty()) {
                isSweepDue = true;
                var _ = loop.after(SWEEP_MILLIS, () -> {
                    isSweepDue = false;
                    List.copyOf(open.keySet()).forEach(SqsConnection::onSecond);
                    sweepLater();
                });
            }
        }

        CompletableFuture<Void> dismissAll() {
            List<CompletableFuture<Void>> closed = new ArrayList<>();
            new LinkedHashMap<>(open).forEach((connection, channel) -> {
                CompletableFuture<Void> done = new WatchedFuture<>();
                channel.closeFuture().addListener(_ -> done.complete(null));
                closed.add(done);
                connection.dismiss();
                var _ = loop.after(FAREWELL_MILLIS, channel::close);
            });
            return WatchedFuture.allOf(closed.toArray(CompletableFuture[]::new));
        }
    }
}
