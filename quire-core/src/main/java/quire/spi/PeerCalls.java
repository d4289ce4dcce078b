package quire.spi;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import quire.model.Message;
import quire.model.Network;
import quire.model.PeerReply;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;

/**
 * This node's open calls to other nodes. It gives each an id, hands it the replies that bear that id, and tells it when to
 * send again and when to give up. Callers bound how many they have open. It belongs to the engine thread.
 */
public final class PeerCalls implements NodeService {
    /** In ticks, counted from the call's start. */
    public record Patience(long deadlineTicks, long repeatTicks) {
        public static final long NEVER = Long.MAX_VALUE;

        public static Patience once(long deadlineMillis) {
            return new Patience(Ticks.ofMillis(deadlineMillis), NEVER);
        }

        /** For a request that does no harm if it arrives twice. */
        public static Patience repeating(long deadlineMillis, long everyMillis) {
            return new Patience(Ticks.ofMillis(deadlineMillis), Ticks.ofMillis(everyMillis));
        }
    }

    /** Hears of one call until that has ended. */
    public interface Caller<R extends PeerReply> {
        /** A reply may come twice, or from several nodes. The call stays open until the caller ends it. */
        void onReply(Call call, int from, R reply);

        default void onRepeat(Call call) {}

        /** The call has ended. */
        default void onDeadline() {}
    }

    public sealed interface Call {
        /** For the request to carry. */
        long id();

        /** Nothing more is heard of it. */
        void end();
    }

    private final class OpenCall<R extends PeerReply> implements Call {
        private final long id = nextId();
        private final long startTick = tick;
        private final Class<R> replyType;
        private final Patience patience;
        private final Caller<R> caller;

        OpenCall(Class<R> replyType, Patience patience, Caller<R> caller) {
            this.replyType = replyType;
            this.patience = patience;
            this.caller = caller;
        }

        @Override
        public long id() {
            return id;
        }

        @Override
        public void end() {
            open.remove(id);
        }

        void receive(int from, PeerReply reply) {
            if (replyType.isInstance(reply)) {
                caller.onReply(this, from, replyType.cast(reply));
            }
        }

        void review() {
            long age = tick - startTick;
            if (age >= patience.deadlineTicks()) {
                end();
                caller.onDeadline();
            } else if (age % patience.repeatTicks() == 0) {
                caller.onRepeat(this);
            }
        }
    }

    private final Network network;
    private final Map<Long, OpenCall<?>> open = new LinkedHashMap<>();
    private long lastId;
    private long tick;

    /** Ids start from the incarnation, so that a reply meant for an earlier run of this node matches no call of this one. */
    public PeerCalls(Member self, Network network) {
        this.network = network;
        this.lastId = self.incarnation();
    }

    /**
     * Sends a request, and again as often as the patience says. Completes with the first reply, or empty at the deadline.
     *
     * @param node is asked anew for each try, so that it can follow a journal's leader. It may give {@link JournalRow#NOBODY}.
     */
    public <R extends PeerReply> CompletableFuture<Optional<R>> ask(
            IntSupplier node, LongFunction<Message> requestWithId, Class<R> replyType, Patience patience) {
        CompletableFuture<Optional<R>> result = new WatchedFuture<>();
        Consumer<Call> send = call -> {
            int to = node.getAsInt();
            if (to != JournalRow.NOBODY) {
                network.send(to, requestWithId.apply(call.id()));
            }
        };
        send.accept(open(replyType, patience, new Caller<R>() {
            @Override
            public void onReply(Call call, int from, R reply) {
                call.end();
                result.complete(Optional.of(reply));
            }

            @Override
            public void onRepeat(Call call) {
                send.accept(call);
            }

            @Override
            public void onDeadline() {
                result.complete(Optional.empty());
            }
        }));
        return result;
    }

    /** For a caller that chooses by itself what to send to whom, or that takes several replies. Nothing is sent. */
    public <R extends PeerReply> Call open(Class<R> replyType, Patience patience, Caller<R> caller) {
        var call = new OpenCall<>(replyType, patience, caller);
        open.put(call.id(), call);
        return call;
    }

    public long nextId() {
        return ++lastId;
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(PeerReply.class, (from, reply) -> receive(from.node(), reply));
    }

    public void receive(int from, PeerReply reply) {
        if (open.get(reply.id()) instanceof OpenCall<?> call) {
            call.receive(from, reply);
        }
    }

    @Override
    public void tick() {
        tick++;
        for (OpenCall<?> call : List.copyOf(open.values())) {
            // An earlier one's caller may have ended it.
            if (open.containsKey(call.id())) {
                call.review();
            }
        }
    }
}
