package quire.bench.wire;

import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/** Lets each event loop have only a few logins under way, so that it never starts more than it can finish in time. */
public final class LoginTurns {
    private static final int AT_ONCE = 16;

    private static final class Line {
        final ArrayDeque<Supplier<Future<?>>> waiting = new ArrayDeque<>();
        int underWay;
    }

    private final ThreadLocal<Line> lines = ThreadLocal.withInitial(Line::new);

    /** @param login starts one, and gives a future that completes on this loop however it ends */
    void await(Supplier<Future<?>> login) {
        lines.get().waiting.add(login);
        startNext(lines.get());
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
