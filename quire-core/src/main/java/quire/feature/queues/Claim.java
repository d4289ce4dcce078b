package quire.feature.queues;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import quire.feature.queues.delivery.Lease;
import quire.model.WatchedFuture;
import quire.model.metadata.Route;

/** One fetch's wish for messages. Any thread may call its public methods. */
public final class Claim {
    /**
     * @param epoch of the leadership that gave it
     * @param bytesPerOffset a guess, for sizing reads
     */
    public record Loan(Route route, int epoch, Lease lease, int bytesPerOffset, boolean readsCommitted) {}

    /**
     * @param moment each loan's leadership must be shown to have lasted until this {@link quire.spi.ReadBarrier#moment}
     */
    public record Grant(List<Loan> loans, Map<Long, QueueResult> refusals, long moment) {
        public static final Grant NOTHING = new Grant(List.of(), Map.of(), 0);
    }

    final List<Long> partitionIds;
    final int maxMessages;
    final boolean mayWait;
    final long arrivalMoment;

    /** Whether its fetch has claimed before, and so may have waited while its application got messages elsewhere. */
    boolean isRepeat;

    private final CompletableFuture<Grant> grant = new WatchedFuture<>();

    /**
     * @param partitionIds the same list as in the worker's last claim, unless they have changed
     * @param mayWait whether it stays open until there are messages
     */
    public Claim(List<Long> partitionIds, int maxMessages, boolean mayWait, long arrivalMoment) {
        this.partitionIds = partitionIds;
        this.maxMessages = maxMessages;
        this.mayWait = mayWait;
        this.arrivalMoment = arrivalMoment;
    }

    /** Before it is handed in. */
    public void markAsRepeat() {
        isRepeat = true;
    }

    public boolean mayWait() {
        return mayWait;
    }

    /** Whoever gets loans must send or give back each of them. */
    public CompletableFuture<Grant> grant() {
        return grant;
    }

    /** Ends the wait. Messages may have been granted just before. */
    public void withdraw() {
        grant.complete(Grant.NOTHING);
    }
}
