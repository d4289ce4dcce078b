package quire.broker.metadata;

import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quire.model.Ticks;
import quire.model.metadata.Catalog;
import quire.model.metadata.Restoration;

/**
 * Hands out producer ids from a block that it keeps in hand. If that runs out while there is no controller, producers
 * start with {@link SpareProducerIds}.
 *
 * <p>A leader holds a producer to sequence zero only if its id is too recent to have been forgotten, or to have written
 * to an earlier topic of the same name. So while there is a controller, a dated block is replaced rather than used.
 */
public final class ProducerIds {
    private static final int IDS_PER_BLOCK = 1000;
    private static final int MOST_IDS_PER_BLOCK = 256_000;
    private static final int TIMEOUT_MILLIS = 2000;
    private static final int FRESH_TICKS = 60 * Ticks.PER_SECOND;

    /** Ids pass whether or not they are taken, so that two of a tenant's don't show how many others got in between. */
    private static final int IDS_PER_TICK = 100;

    private record Want(@Nullable String tenant, CompletableFuture<OptionalLong> result) {}

    private final AdminCalls admin;
    private final Catalog catalog;
    private final BooleanSupplier hearsController;
    private final ArrayDeque<Want> wanting = new ArrayDeque<>();
    private SpareProducerIds spares = new SpareProducerIds();
    private Restoration restoration = Restoration.NONE;
    private boolean reserving;
    private int blockSize = IDS_PER_BLOCK;
    private long first;
    private long next;
    private long limit;
    private long ageTicks;

    public ProducerIds(AdminCalls admin, Catalog catalog, BooleanSupplier hearsController) {
        this.admin = admin;
        this.catalog = catalog;
        this.hearsController = hearsController;
    }

    public void take(@Nullable String tenant, CompletableFuture<OptionalLong> result) {
        wanting.add(new Want(tenant, result));
        boolean isAlone = !hearsController.getAsBoolean();
        if (isAlone || !isDated()) {
            handOut();
        }
        if (isAlone && !wanting.isEmpty()) {
            spares.take(tenant).ifPresent(id -> wanting.removeLast().result().complete(OptionalLong.of(id)));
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
        int count = FRESH_TICKS * IDS_PER_TICK + blockSize + wanting.size();
        int spareCount = spares.isLow() ? SpareProducerIds.COUNT : 0;
        admin.reserveProducerIds(spareCount + count, TIMEOUT_MILLIS, results -> {
            reserving = false;
            if (results.getFirst().isOk()) {
                if (spareCount > 0) {
                    spares.refill(results.getFirst().value());
                }
                spares.endOutage();
                first = results.getFirst().value() + spareCount;
                next = first;
                limit = next + count;
                ageTicks = 0;
                handOut();
                restock();
            } else {
                handOut();
                wanting.forEach(want -> want.result().complete(spares.take(want.tenant())));
                wanting.clear();
            }
        });
    }

    /** Producers of the cluster that this one was restored from may still be running, with the very ids that are in hand. */
    public void follow(Restoration latest) {
        if (!latest.equals(restoration)) {
            restoration = latest;
            next = limit;
            spares = new SpareProducerIds();
            if (limit > 0 && !latest.isUnderWay()) {
                restock();
            }
        }
    }

    public void tick() {
        ageTicks++;
        // Without a controller they all pass, since only the spares are shared fairly.
        long passed = hearsController.getAsBoolean() ? Math.min(ageTicks, FRESH_TICKS) : FRESH_TICKS;
        next = Math.clamp(first + passed * IDS_PER_TICK, next, limit);
    }

    private boolean isDated() {
        return ageTicks > FRESH_TICKS || next < catalog.firstProducerIdAfterRebirths();
    }

    private void handOut() {
        while (next < limit && !wanting.isEmpty()) {
            wanting.remove().result().complete(OptionalLong.of(next++));
        }
    }
}
