package quire.kafka.net.share;

import org.jspecify.annotations.Nullable;

/**
 * A share of the memory for requests that are being read or served.
 *
 * <p>Small requests may go a little further than large ones, so that a tenant's heartbeats pass its own flood. A request
 * too large for the share is an overdraft, which doesn't narrow the other shares. Each caller may have one at a time.
 */
public final class RequestMemory extends MemoryShare<RequestMemory.Reservation> {
    /** Every holder is sure of this much. */
    private static final int SMALL_BYTES = 48 << 10;

    private static final int MOST_PER_CONNECTION = 8 << 20;

    private final boolean isTenants;
    private final String caller;
    private boolean isOverdrawn;

    /** @param tenant null for the share of one connection that no tenant has logged in on */
    RequestMemory(MemoryPool pool, @Nullable String tenant) {
        super(pool);
        isTenants = tenant != null;
        caller = tenant == null ? "" : tenant;
    }

    /** @param retry called when a refused {@link Reservation#tryGrowTo} would succeed */
    public Reservation reservation(Runnable retry) {
        return new Reservation(retry);
    }

    public boolean isScarce() {
        return pool.counted.get() > pool.limit / 2;
    }

    boolean isIdle() {
        return held() == 0 && !isOverdrawn && line.isEmpty();
    }

    @Override
    void callNext() {
        if (!line.isEmpty() && (line.getFirst().fits() || line.getFirst().mayOverdraw())) {
            line.getFirst().retry.run();
        }
    }

    /** The memory for one request. It starts empty. */
    public final class Reservation {
        private final Runnable retry;
        private long bytes;
        private long wanted;
        private boolean isOverdraft;
        private boolean isHuge;

        private Reservation(Runnable retry) {
            this.retry = retry;
        }

        public boolean isEmpty() {
            return bytes == 0;
        }

        /** For a {@link HugeRequests huge request}, before it grows. Its turn lasts until it is released. */
        public boolean tryTakeTurn() {
            isHuge = true;
            return pool.huge.isTurnOf(this, () -> pool.loop.execute(retry));
        }

        /** If it refuses, the reservation waits in line until it is tried again or released. */
        public boolean tryGrowTo(long total) {
            if (total <= bytes) {
                return true;
            }
            wanted = total;
            if (isOverdraft || fits()) {
                resize(total, isOverdraft);
            } else if (mayOverdraw()) {
                resize(total, true);
            } else {
                waitInLine();
                return false;
            }
            dequeue(this);
            return true;
        }

        /** For a request that may now wait for long, and so mustn't remain an overdraft. */
        public void shrinkTo(long total) {
            resize(Math.min(bytes, total), false);
        }

        public void stopWaiting() {
            dequeue(this);
            if (isHuge) {
                isHuge = false;
                pool.huge.leave(this);
            }
        }

        public void release() {
            resize(0, false);
            stopWaiting();
        }

        /** Whether it matters to others how long this request's client takes to send it. */
        public boolean keepsOthersWaiting() {
            return isTenants
                    ? !line.isEmpty() || keepsOverdraftsWaiting() || keepsHugeOnesWaiting()
                    : pool.waiters.get() > 0;
        }

        public boolean keepsOverdraftsWaiting() {
            return isTenants && isOverdraft && pool.areOverdraftsAwaited();
        }

        public boolean keepsHugeOnesWaiting() {
            return isHuge && pool.huge.isAnyWaiting();
        }

        private void waitInLine() {
            // A connection that waits for its own earlier requests is attended when they finish.
            if (isTenants || held() == bytes) {
                // Those in line may be waiting for the very memory that this one holds already.
                enqueue(this, bytes > 0);
            }
        }

        private boolean fits() {
            long total = held() - bytes + wanted;
            if (total <= SMALL_BYTES) {
                return !pool.isSwamped();
            }
            if (isTenants && wanted <= SMALL_BYTES) {
                return total <= room() * 2 / 3;
            }
            return isNext() && total <= limit();
        }

        private boolean mayOverdraw() {
            return pool.mayOverdraw(caller) && (bytes > 0 || (isNext() && wanted > limit() && held() <= least()));
        }

        private boolean isNext() {
            return bytes > 0 || line.isEmpty() || line.getFirst() == this;
        }

        /** A connection's first request may take what is left, but it may pipeline only while there is plenty. */
        private long limit() {
            return isTenants ? room() / 2 : held() == bytes ? room() : Math.min(MOST_PER_CONNECTION, room() / 5);
        }

        private long least() {
            return isTenants ? Math.max(SMALL_BYTES, limit()) : 0;
        }

        private void resize(long total, boolean overdraft) {
            if (overdraft != isOverdraft) {
                isOverdrawn = overdraft;
                if (overdraft) {
                    pool.beginOverdraft(caller);
                } else {
                    pool.endOverdraft(caller);
                }
            }
            pool.used.add((overdraft ? total : 0) - (isOverdraft ? bytes : 0));
            hold((overdraft ? 0 : total) - (isOverdraft ? 0 : bytes));
            bytes = total;
            isOverdraft = overdraft;
        }
    }
}
