package quire.flow;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quire.model.entry.CommittedBatch;

/**
 * The tenants that have had little of the reader threads lately. One slow read of another tenant can leave
 * the budget for backlogs in debt for a second, so these may go ahead of it, one read at a time and for a twentieth of a thread.
 */
public final class LightReaders {
    private static final long NANOS_PER_TICK = 5_000_000;

    /** Several ticks' worth, or one read that met a pause of the process would hold up the next for as many ticks. */
    private static final long LIGHT_NANOS = 4 * NANOS_PER_TICK;

    /** With {@link #LIGHT_NANOS}, these leave a tenant light at 100 fetches of 32 KiB a second. */
    private static final long NANOS_PER_BATCH = 120_000;

    private static final long NANOS_PER_BYTE = 2;
    private static final long FORGOTTEN_NANOS = 100_000;

    /** In a larger crowd each is light, and together they are what the budget must hold back. */
    private static final int MOST_TENANTS_WAITING = 8;

    /** Fades by an eighth at each tick, which is slowly enough that a heavy reader stays heavy while it waits. */
    private final Map<String, Long> recentNanos = new HashMap<>();

    private long spentNanos;
    private boolean isRunning;

    /** What a sound disk needs for them. A fetch that took longer was waiting for others, which doesn't make its tenant heavy. */
    public static long usualNanos(List<CommittedBatch> batches) {
        return batches.stream()
                .mapToLong(batch ->
                        NANOS_PER_BATCH + NANOS_PER_BYTE * batch.bytes().length())
                .sum();
    }

    public boolean includes(String tenant) {
        return recentNanos.getOrDefault(tenant, 0L) < LIGHT_NANOS;
    }

    public boolean mayStart(int tenantsWaiting) {
        return tenantsWaiting > 0 && tenantsWaiting <= MOST_TENANTS_WAITING && !isRunning && spentNanos < LIGHT_NANOS;
    }

    public void started() {
        isRunning = true;
    }

    public void finished(long tookNanos) {
        isRunning = false;
        spentNanos += tookNanos;
    }

    /** For any read, paced or not. */
    public void charge(String tenant, long tookNanos) {
        recentNanos.merge(tenant, tookNanos, Long::sum);
    }

    public void tick() {
        spentNanos = Math.max(0, spentNanos - NANOS_PER_TICK);
        recentNanos.replaceAll((_, nanos) -> nanos - nanos / 8);
        recentNanos.values().removeIf(nanos -> nanos < FORGOTTEN_NANOS);
    }
}
