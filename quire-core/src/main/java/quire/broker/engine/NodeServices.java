package quire.broker.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.Message;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.Inbox;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeService;

/** A node's services. Each event goes to all of them in the order in which they were added, and each message to its subscribers. */
final class NodeServices implements Inbox, ClusterState.Observer {
    private record Subscription<M extends Message>(Class<M> type, BiConsumer<Member, M> handler) {
        void deliver(Member from, Message message) {
            handler.accept(from, type.cast(message));
        }
    }

    private final List<NodeService> all = new ArrayList<>();
    private final List<Subscription<?>> subscriptions = new ArrayList<>();
    private final Map<Class<?>, Subscription<?>[]> byKind = new IdentityHashMap<>();
    private final Map<Class<?>, NodeService> byType = new ConcurrentHashMap<>();
    private final Queue<Runnable> restOfTick = new ArrayDeque<>();

    /** Only while the node is being put together. */
    void add(NodeService service) {
        all.add(service);
        service.subscribe(this);
    }

    /** For parts that need nothing else. */
    void everyTick(Runnable... tasks) {
        for (Runnable task : tasks) {
            add(new NodeService() {
                @Override
                public void tick() {
                    task.run();
                }
            });
        }
    }

    @Override
    public <M extends Message> void on(Class<M> type, BiConsumer<Member, M> handler) {
        subscriptions.add(new Subscription<>(type, handler));
        byKind.clear();
    }

    /** Any thread may call it. */
    <S extends NodeService> S get(Class<S> type) {
        return type.cast(byType.computeIfAbsent(type, this::find));
    }

    private NodeService find(Class<?> type) {
        return all.stream()
                .filter(type::isInstance)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no feature has started a " + type.getSimpleName()));
    }

    void deliver(Member from, Message message) {
        Subscription<?>[] subscribers = byKind.get(message.getClass());
        if (subscribers == null) {
            subscribers = subscriptions.stream()
                    .filter(each -> each.type().isInstance(message))
                    .toArray(Subscription<?>[]::new);
            byKind.put(message.getClass(), subscribers);
        }
        for (Subscription<?> subscriber : subscribers) {
            subscriber.deliver(from, message);
        }
    }

    List<JournalPart> createParts(JournalContext journal) {
        return all.stream()
                .flatMap(service -> Stream.ofNullable(service.createPart(journal)))
                .toList();
    }

    void beginTick() {
        while (!restOfTick.isEmpty()) {
            continueTick();
        }
        all.forEach(service -> service.splitTick(restOfTick::add));
    }

    /** Returns whether any piece is left. */
    boolean continueTick() {
        if (restOfTick.poll() instanceof Runnable piece) {
            piece.run();
        }
        return !restOfTick.isEmpty();
    }

    void onMetadata() {
        all.forEach(NodeService::onMetadata);
    }

    void onStopping() {
        all.forEach(NodeService::onStopping);
    }

    boolean areReadyToExit() {
        return all.stream().allMatch(NodeService::isReadyToExit);
    }

    Stream<String> reasonsNotReady() {
        return all.stream().flatMap(service -> service.reasonsNotReady().stream());
    }

    Stream<String> warnings() {
        return all.stream().flatMap(service -> service.warnings().stream());
    }

    @Override
    public void topicChanged(@Nullable Topic before, @Nullable Topic after) {
        all.forEach(service -> service.topicChanged(before, after));
    }

    @Override
    public void tenantChanged(String tenant) {
        all.forEach(service -> service.tenantChanged(tenant));
    }

    @Override
    public void retentionCapChanged(String tenant) {
        all.forEach(service -> service.retentionCapChanged(tenant));
    }

    @Override
    public void routeChanged(Route route) {
        all.forEach(service -> service.routeChanged(route));
    }
}
