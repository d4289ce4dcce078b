package quire.feature.compaction;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quire.model.FairQueue;
import quire.model.PieceIds;
import quire.model.metadata.Quota;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.NodeService;

/** Runs a node's passes, one at a time. The tenant whose passes have had least to read goes next. */
public final class Cleaner implements NodeService {
    /** What a pass costs besides its bytes. */
    private static final int PASS_COST_KIB = 256;

    /** Since the node started. A pass that found too little to clean counts as neither finished nor failed. */
    public record Totals(long finishedPasses, long failedPasses, long readBytes, long writtenBytes) {}

    private record Turn(String tenant, JournalCleaner journal, long pieceId) {}

    private final NodeContext node;
    private final FairQueue<Turn> waiting = new FairQueue<>();

    /** Spares each batch of any other topic a look-up in the catalog. */
    private final LongSet compactedNumbers = new LongOpenHashSet();

    private final Map<String, Long> restingUntilNanos = new HashMap<>();
    private @Nullable Turn running;
    private volatile Totals totals = new Totals(0, 0, 0, 0);

    Cleaner(NodeContext node) {
        this.node = node;
    }

    /** Any thread may ask. */
    public Totals totals() {
        return totals;
    }

    @Override
    public JournalPart createPart(JournalContext journal) {
        return new JournalCleaner(node, journal, this);
    }

    boolean compacts(long pieceId) {
        return compactedNumbers.contains(Topic.numberOf(pieceId));
    }

    boolean isCleaning(long partitionId) {
        return running != null && PieceIds.partitionOf(running.pieceId()) == partitionId;
    }

    @Override
    public void topicChanged(@Nullable Topic before, @Nullable Topic after) {
        if (before != null && before.cleanup().compacts()) {
            before.numbers().forEach(compactedNumbers::remove);
        }
        if (after == null || !after.cleanup().compacts()) {
            return;
        }
        after.numbers().forEach(compactedNumbers::add);
        int unchanged = before != null && before.cleanup().equals(after.cleanup()) ? before.partitionCount() : 0;
        for (int index = unchanged; index < after.partitionCount(); index++) {
            Route route = node.cluster().catalog().routeOf(after, index);
            if (node.part(route.journal(), JournalCleaner.class) instanceof JournalCleaner journal) {
                journal.reconsider(route.pieceId());
            }
        }
    }

    /** Each journal offers a partition only once until its turn is over. */
    void offer(String tenant, JournalCleaner journal, long pieceId, long bytes) {
        waiting.add(
                tenant,
                new Turn(tenant, journal, pieceId),
                Math.clamp(PASS_COST_KIB + (bytes >> 10), 0, Integer.MAX_VALUE));
    }

    @Override
    public void tick() {
        restingUntilNanos.values().removeIf(until -> until - node.elapsedNanos() <= 0);
        startNext();
    }

    private void startNext() {
        while (running == null && waiting.poll(tenant -> !restingUntilNanos.containsKey(tenant)) instanceof Turn turn) {
            if (turn.journal().passFor(turn.pieceId()) instanceof CleaningPass pass) {
                run(turn, pass);
            }
        }
    }

    private void run(Turn turn, CleaningPass pass) {
        running = turn;
        long startNanos = node.elapsedNanos();
        pass.run()
                .whenCompleteAsync(
                        (hasCleaned, failure) -> end(
                                turn,
                                pass,
                                startNanos,
                                failure == null && hasCleaned,
                                failure instanceof CompletionException ? failure.getCause() : failure),
                        node.engine());
    }

    private void end(Turn turn, CleaningPass pass, long startNanos, boolean hasCleaned, @Nullable Throwable failure) {
        running = null;
        totals = new Totals(
                totals.finishedPasses() + (hasCleaned ? 1 : 0),
                totals.failedPasses() + (failure == null ? 0 : 1),
                totals.readBytes() + pass.scannedBytes() + pass.rereadBytes(),
                totals.writtenBytes() + pass.writtenBytes());
        long tookMillis = TimeUnit.NANOSECONDS.toMillis(node.elapsedNanos() - startNanos);
        turn.journal().onPassEnded(turn.pieceId(), hasCleaned, pass, failure, tookMillis);
        pace(turn.tenant(), pass, startNanos);
        startNext();
    }

    /**
     * By default, a pass copies at most twice what was written since the last. Short deadlines or a low ratio could make that any
     * multiple, so the excess is held to the rate at which the tenant may write.
     */
    private void pace(String tenant, CleaningPass pass, long startNanos) {
        long excessBytes = pass.rereadBytes() - 2 * pass.scannedBytes();
        long bytesPerSecond = node.cluster().catalog().tenants().limit(tenant, Quota.BYTES_IN);
        long until = startNanos
                + (long) Math.clamp(1e9 * excessBytes / Math.max(1, bytesPerSecond), 0, Long.MAX_VALUE / 4.0);
        if (until - node.elapsedNanos() > 0) {
            restingUntilNanos.put(tenant, until);
        }
    }
}
