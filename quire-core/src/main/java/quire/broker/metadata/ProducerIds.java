package quire.broker.metadata;

import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import quire.model.Catalog;
import quire.model.Ticks;

/**
 * Hands out producer ids from a block that it keeps in hand, so that producers can start while there is no controller.
 *
 * <p>A leader holds a producer to sequence zero only if its id is too recent to have been forgotten, or to have written
 * to an earlier topic of the same name. So while there is a controller, a dated block is replaced rather than used.
 */
public final class ProducerIds {
    private static final int IDS_PER_BLOCK = 1000;
    private static final int MOST_IDS_PER_BLOCK = 256_000;
    private static final int TIMEOUT_MILLIS = 2000;
    private static final int FRESH_TICKS = 60 * Ticks.PER_SECOND;

    private final AdminCalls admin;
    private final Catalog catalog;
    private final BooleanSupplier hearsController;
    private final ArrayDeque<CompletableFuture<OptionalLong>> wanting = new ArrayDeque<>();
    private boolean reserving;
    private int blockSize = IDS_PER_BLOCK;
    private long next;
    private long limit;
    private long ageTicks;

    public ProducerIds(AdminCalls admin, Catalog catalog, BooleanSupplier hearsController) {
        this.admin = admin;
        this.catalog = catalog;
        this.hearsController = hearsController;
    }

    public void take(CompletableFuture<OptionalLong> result) {
        wanting.add(result);
        if (!isDated() || !hearsController.getAsBoolean()) {
            handOut();
        }
        restock();
    }

    public void restock() {
        if (reserving || (wanting.isEmpty() && limit - next > IDS_PER_BLOCK / 4)) {
            return;
        }
        reserving = true;
        // However fast clients ask, the controller is asked only about once a second.
        boolean ranOutSoon = limit > 0 && limit - next <= IDS_PER_BLOCK / 4 && ageTicks < Ticks.PER_SECOND;
        blockSize = ranOutSoon ? Math.min(4 * blockSize, MOST_IDS_PER_BLOCK) : IDS_PER_BLOCK;
        int count = blockSize + wanting.size();
        admin.reserveProducerIds(count, TIMEOUT_MILLIS, results -> {
            reserving = false;
            if (results.getFirst().isOk()) {
                next = results.getFirst().value();
                limit = next + count;
                ageTicks = 0;
                handOut();
                restock();
            } else {
                handOut();
                wanting.forEach(result -> result.complete(OptionalLong.empty()));
                wanting.clear();
            }
        });
    }

    public void tick() {
        ageTicks++;
    }

    private boolean isDated() {
        return ageTicks > FRESH_TICKS || next < catalog.firstProducerIdAfterRebirths();
    }

    private void handOut() {
        while (next < limit && !wanting.isEmpty()) {
            wanting.remove().complete(OptionalLong.of(next++));
        }
    }
}
