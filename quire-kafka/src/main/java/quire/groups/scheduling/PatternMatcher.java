package quire.groups.scheduling;

import java.time.Duration;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.coordinator.common.runtime.CoordinatorExecutor.TaskRunnable;
import quire.model.WatchedFuture;

/**
 * Runs the library's matching of patterns against topics' names, beside the coordinator's thread.
 *
 * <p>The library asks its image of the catalog for all names, and {@link #candidates} answers with only those that the
 * subscriber may see. As the names are handed over one by one, tenants also take turns, using half a core in all.
 */
public final class PatternMatcher {
    private static final ScopedValue<Set<String>> CANDIDATES = ScopedValue.newInstance();
    private static final long TURN_NANOS = Duration.ofMillis(2).toNanos();

    private final ThreadFactory threads =
            Thread.ofVirtual().name("quire-groups-patterns").factory();
    private final Semaphore turn = new Semaphore(1, true);
    private final Map<String, CompletableFuture<?>> lastByTenant = new ConcurrentHashMap<>();

    /** Only for a task that {@link #match} is running. */
    public static Set<String> candidates() {
        return CANDIDATES.get();
    }

    /** A tenant's tasks run one after another. One that is no longer wanted fails at the end of its turn. */
    public <R> CompletableFuture<R> match(
            String tenant, Supplier<Collection<String>> names, BooleanSupplier wanted, TaskRunnable<R> task) {
        CompletableFuture<R> result = new WatchedFuture<>();
        CompletableFuture<?> before = lastByTenant.put(tenant, result);
        Thread thread = threads.newThread(() -> {
            turn.acquireUninterruptibly();
            try {
                result.complete(
                        ScopedValue.where(CANDIDATES, new Names(names, wanted)).call(task::run));
            } catch (Throwable e) {
                result.completeExceptionally(e);
            } finally {
                turn.release();
                lastByTenant.remove(tenant, result);
            }
        });
        if (before == null) {
            thread.start();
        } else {
            before.whenComplete((_, _) -> thread.start());
        }
        return result;
    }

    private final class Names extends AbstractSet<String> {
        private final Supplier<Collection<String>> names;
        private final BooleanSupplier wanted;
        private long turnStartNanos = System.nanoTime();

        Names(Supplier<Collection<String>> names, BooleanSupplier wanted) {
            this.names = names;
            this.wanted = wanted;
        }

        /** The names are read only now, so that they are no older than the image whose version the matches will bear. */
        @Override
        public Iterator<String> iterator() {
            Iterator<String> all = names.get().iterator();
            return new Iterator<>() {
                @Override
                public boolean hasNext() {
                    endTurnIfDue();
                    return all.hasNext();
                }

                @Override
                public String next() {
                    return all.next();
                }
            };
        }

        private void endTurnIfDue() {
            long usedNanos = System.nanoTime() - turnStartNanos;
            if (usedNanos > TURN_NANOS) {
                if (!wanted.getAsBoolean()) {
                    throw new CancellationException();
                }
                LockSupport.parkNanos(usedNanos);
                turn.release();
                turn.acquireUninterruptibly();
                turnStartNanos = System.nanoTime();
            }
        }

        @Override
        public int size() {
            return names.get().size();
        }
    }
}
