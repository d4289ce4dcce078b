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

    /** The one request that has been let in without its margin. */
    private @Nullable Reservation withoutMargin;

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
        if (!line.isEmpty() && line.getFirst().mayGrow()) {
            line.getFirst().retry.run();
        }
    }

    /** The memory for one request. It starts empty. */
    public final class Reservation {
        private Runnable retry;
        private long bytes;
        private long wanted;
        private long margin;
        private boolean isOverdraft;
        private boolean isHuge;
        private boolean isBeingServed;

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
            return tryGrowTo(total, 0);
        }

        /**
         * @param itsMargin the part of the total that is for a reply which may be large. One small request at a time goes without, or a
         *     quiet tenant's Metadata request would wait behind all the large questions of a crowd.
         */
        public boolean tryGrowTo(long total, long itsMargin) {
            if (total <= bytes) {
                return true;
            }
            wanted = total;
            margin = itsMargin;
            if (isOverdraft || fits()) {
                resize(total, isOverdraft);
            } else if (fitsWithoutMargin()) {
                withoutMargin = this;
                resize(total - margin, false);
            } else if (mayOverdraw()) {
                resize(total, true);
            } else {
                waitInLine();
                return false;
            }
            dequeue(this);
            return true;
        }

        /** For a request that is being served, and is about to make more of what it was sent. The task runs once that is reserved. */
        public void growTo(long total, Runnable then) {
            isBeingServed = true;
            retry = () -> growTo(total, then);
            if (tryGrowTo(total)) {
                then.run();
            }
        }

        public long bytes() {
            return bytes;
        }

        /** An overdraft remains one, or any number of them could get in, one after another. */
        public void releaseBeyond(long total) {
            resize(Math.min(bytes, total), isOverdraft);
        }

        /** For a request that may now wait for long, and so mustn't remain an overdraft. Something else must bound what it keeps. */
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
            if (withoutMargin == this) {
                withoutMargin = null;
            }
            resize(0, false);
            stopWaiting();
        }

        /** Whether it matters to others how long this request's client takes to send it. */
        boolean keepsOthersWaiting() {
            return isTenants
                    ? !line.isEmpty() || keepsOverdraftsWaiting() || keepsHugeOnesWaiting()
                    : pool.waiters.get() > 0;
        }

        boolean keepsOverdraftsWaiting() {
            return isTenants && isOverdraft && pool.areOverdraftsAwaited();
        }

        boolean keepsHugeOnesWaiting() {
            return isHuge && pool.huge.isAnyWaiting();
        }

        private void waitInLine() {
            // A connection that waits for its own earlier requests is attended when they finish.
            if (isTenants || isBeingServed || held() == bytes) {
                // Those in line may be waiting for the very memory that this one holds already.
                enqueue(this, bytes > 0);
            }
        }

        private boolean mayGrow() {
            return fits() || fitsWithoutMargin() || mayOverdraw();
        }

        private boolean fitsWithoutMargin() {
            return margin > 0
                    && withoutMargin == null
                    && held() - bytes + wanted - margin <= SMALL_BYTES
                    && !pool.isSwamped();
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
