package quire.feature.queues.delivery;

import java.util.ArrayList;
import java.util.List;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.OffsetMap;
import quire.feature.queues.state.Range;

/** The messages of one queue that workers hold. Each method that removes locks returns them, in order. */
final class Locks {
    /** @param untilMillis {@link #WITH_ITS_LEASE} until it is renewed, or comes from another journal */
    record Lock(Lease lease, int deliveries, long untilMillis) {
        long expiryMillis(long nowMillis) {
            return untilMillis == WITH_ITS_LEASE ? lease.expiryMillis(nowMillis) : untilMillis;
        }
    }

    private static final long WITH_ITS_LEASE = Long.MIN_VALUE;

    private final OffsetMap<Lock> locked = new OffsetMap<>();
    private long expiryMillis = Deliveries.NEVER;

    long count() {
        return locked.count();
    }

    List<OffsetMap.Run<Lock>> runs() {
        return locked.runs();
    }

    long firstOffset() {
        return locked.firstOffsetOr(Long.MAX_VALUE);
    }

    /** None runs out before this time. */
    long expiryMillis() {
        return expiryMillis;
    }

    void add(long from, long to, Lease lease, int deliveries) {
        locked.add(from, to, new Lock(lease, deliveries, WITH_ITS_LEASE));
        expiryMillis = Math.min(expiryMillis, lease.earliestExpiryMillis());
    }

    void keepUntil(OffsetMap.Run<Lock> run, long untilMillis) {
        locked.add(
                run.from(), run.to(), new Lock(run.value().lease(), run.value().deliveries(), untilMillis));
        expiryMillis = Math.min(expiryMillis, untilMillis);
    }

    /** Those that have been sent, each {@linkplain #asWait as a wait}. */
    List<Range> asWaits(long nowMillis) {
        return locked.runs().stream()
                .filter(run -> run.value().lease().wasSent())
                .map(run -> asWait(run, run.value().expiryMillis(nowMillis)))
                .toList();
    }

    /** The delivery isn't counted, since the message isn't to blame if its acknowledgement is lost. */
    static Range asWait(OffsetMap.Run<Lock> run, long untilMillis) {
        return new Range(run.from(), run.to(), Fate.AVAILABLE, run.value().deliveries() - 1, untilMillis);
    }

    boolean isAnyHeldBy(Object worker) {
        return locked.runs().stream().anyMatch(run -> run.value().lease().isHeldBy(worker));
    }

    /** Only those count that it has been sent. */
    boolean areAllHeldBy(Object worker, long from, long to) {
        for (long offset = from; offset < to; ) {
            OffsetMap.Run<Lock> run = locked.firstAfter(offset);
            if (run == null
                    || run.from() > offset
                    || !run.value().lease().isHeldBy(worker)
                    || !run.value().lease().wasSent()) {
                return false;
            }
            offset = run.to();
        }
        return true;
    }

    List<OffsetMap.Run<Lock>> remove(long from, long to) {
        return locked.remove(from, to);
    }

    List<OffsetMap.Run<Lock>> removeFrom(long offset, Lease lease) {
        List<OffsetMap.Run<Lock>> removed = new ArrayList<>(0);
        for (Lease.Delivery delivery : lease.deliveries()) {
            for (OffsetMap.Run<Lock> run : locked.remove(Math.max(offset, delivery.from()), delivery.to())) {
                if (run.value().lease() == lease) {
                    removed.add(run);
                } else {
                    locked.add(run.from(), run.to(), run.value());
                }
            }
        }
        return removed;
    }

    List<OffsetMap.Run<Lock>> removeAllOf(Object worker) {
        return locked.removeIf(lock -> lock.lease().isHeldBy(worker));
    }

    /** They can't be sent afterwards. */
    List<OffsetMap.Run<Lock>> removeUnsentOf(Object worker) {
        locked.runs().stream()
                .map(run -> run.value().lease())
                .filter(lease -> lease.isHeldBy(worker))
                .forEach(Lease::revoke);
        return locked.removeIf(
                lock -> lock.lease().isHeldBy(worker) && !lock.lease().wasSent());
    }

    List<OffsetMap.Run<Lock>> removeExpired(long nowMillis) {
        List<OffsetMap.Run<Lock>> expired = locked.removeIf(lock -> lock.expiryMillis(nowMillis) <= nowMillis);
        expiryMillis = locked.runs().stream()
                .mapToLong(run -> run.value().expiryMillis(nowMillis))
                .min()
                .orElse(Deliveries.NEVER);
        return expired;
    }
}
