package quire.kafka.net.share;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Executor;

/** One kind of memory on one loop, and the {@link MemoryShare}s that wait for some of it. */
final class MemoryPool {
    /** Two, so that no one caller can keep another's large request out. */
    private static final int MAX_OVERDRAFTS = 2;

    final long limit;
    final Executor loop;
    final HugeRequests huge;
    final Counter used = new Counter();
    /** What narrows the other shares. It leaves out overdrafts, and what any one share holds beyond its most. */
    final Counter counted = new Counter();

    final Counter waiters = new Counter();
    private final SequencedSet<MemoryShare<?>> waiting = new LinkedHashSet<>();
    private final List<String> overdrawn = new ArrayList<>(MAX_OVERDRAFTS);
    private boolean isCallDue;

    MemoryPool(long limit, Executor loop, HugeRequests huge) {
        this.huge = huge;
        this.limit = limit;
        this.loop = loop;
    }

    /** Beyond this, even the least that each share is otherwise sure of has to wait. It takes a crowd of tenants. */
    boolean isSwamped() {
        return counted.get() > 3 * limit;
    }

    boolean mayOverdraw(String caller) {
        return overdrawn.size() < MAX_OVERDRAFTS && !overdrawn.contains(caller);
    }

    boolean areOverdraftsAwaited() {
        return overdrawn.size() == MAX_OVERDRAFTS && waiters.get() > 0;
    }

    void beginOverdraft(String caller) {
        overdrawn.add(caller);
    }

    void endOverdraft(String caller) {
        overdrawn.remove(caller);
        callWaitingSoon();
    }

    void startWaiting(MemoryShare<?> share) {
        waiting.add(share);
    }

    void stopWaiting(MemoryShare<?> share) {
        waiting.remove(share);
    }

    void callWaitingSoon() {
        if (!isCallDue && !waiting.isEmpty()) {
            isCallDue = true;
            loop.execute(() -> {
                isCallDue = false;
                List.copyOf(waiting).forEach(MemoryShare::callNext);
            });
        }
    }
}
