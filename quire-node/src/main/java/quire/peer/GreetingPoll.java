package quire.peer;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import quire.model.metadata.Controllers.Seat;

/** Dials nodes just for their greetings, once a second, for a node that has yet to find its controllers. For the loop only. */
final class GreetingPoll {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Supplier<List<Seat>> nodes;
    private final Function<Seat, CompletableFuture<Channel>> dial;
    private final Set<Seat> beingAsked = new HashSet<>();
    private long dueNanos = System.nanoTime() + INTERVAL_NANOS;

    GreetingPoll(Supplier<List<Seat>> nodes, Function<Seat, CompletableFuture<Channel>> dial) {
        this.nodes = nodes;
        this.dial = dial;
    }

    void runIfDue() {
        if (System.nanoTime() - dueNanos < 0) {
            return;
        }
        dueNanos = System.nanoTime() + INTERVAL_NANOS;
        nodes.get().stream().filter(beingAsked::add).forEach(this::ask);
    }

    private void ask(Seat node) {
        var _ = dial.apply(node).whenComplete((channel, failure) -> {
            if (failure == null) {
                channel.closeFuture().addListener(_ -> beingAsked.remove(node));
            } else {
                beingAsked.remove(node);
            }
        });
    }
}
