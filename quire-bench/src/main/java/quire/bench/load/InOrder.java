package quire.bench.load;

import java.util.HashMap;
import java.util.Map;

/** Runs steps that are numbered from zero in that order, however they arrive. */
final class InOrder {
    private final Map<Long, Runnable> early = new HashMap<>();
    private long next;

    void run(long number, Runnable step) {
        early.put(number, step);
        for (Runnable due; (due = early.remove(next)) != null; next++) {
            due.run();
        }
    }
}
