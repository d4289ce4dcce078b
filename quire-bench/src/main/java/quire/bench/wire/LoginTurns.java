package quire.bench.wire;

import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Lets each event loop have only a few logins under way at each broker, so that it never starts more than it can finish in time.
 * With one line for all brokers, those at a silent one would hold up the rest.
 */
public final class LoginTurns {
    private static final int AT_ONCE = 16;

    private static final class Line {
        final ArrayDeque<Supplier<Future<?>>> waiting = new ArrayDeque<>();
        int underWay;
    }

    private final ThreadLocal<Map<InetSocketAddress, Line>> lines = ThreadLocal.withInitial(HashMap::new);

    /** @param login starts one, and gives a future that completes on this loop however it ends */
    void await(InetSocketAddress broker, Supplier<Future<?>> login) {
        Line line = lines.get().computeIfAbsent(broker, _ -> new Line());
        line.waiting.add(login);
        startNext(line);
    }

    private static void startNext(Line line) {
        if (line.underWay < AT_ONCE && !line.waiting.isEmpty()) {
            line.underWay++;
            line.waiting.remove().get().addListener(_ -> {
                line.underWay--;
                startNext(line);
            });
        }
    }
}
