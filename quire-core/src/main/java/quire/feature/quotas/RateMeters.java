package quire.feature.quotas;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import quire.model.metadata.Quota;

/** Makes one node's meters, and collects those that have something to report. Any thread may call it. */
public final class RateMeters {
    /** Has each meter once at most. */
    final Queue<RateMeter> due = new ConcurrentLinkedQueue<>();

    /** In the cluster. Nothing is reported while it is 0. */
    volatile int nodes;

    public RateMeter open(String tenant, Quota quota, long nowNanos) {
        return new RateMeter(tenant, quota, this, nowNanos);
    }
}
