package quire.feature.transactions.partition;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How much room some open transactions take in a journal's state, which must fit into one message, as a piece's must into a handoff. */
final class OpenBytes {
    private static final int PER_PIECE = 256 << 10;
    private static final int PER_TENANT = 2 << 20;
    private static final int PER_JOURNAL = 8 << 20;

    /** However much its neighbours have, unless a node holds twice its share. */
    private static final int ASSURED_PER_TENANT = 16 << 10;

    private final Map<Long, Long> byPiece = new HashMap<>();
    private final Map<String, Long> byTenant = new HashMap<>();
    private long total;

    /** @param sign 1 to count them, and -1 to take that back */
    void add(long pieceId, List<OpenTransaction> open, int sign) {
        if (open.isEmpty()) {
            return;
        }
        long bytes = sign
                * open.stream()
                        .mapToLong(each -> OpenTransaction.sizeBytes(each.tenant(), each.producer()))
                        .sum();
        byPiece.merge(pieceId, bytes, OpenBytes::sumUnlessZero);
        byTenant.merge(open.getFirst().tenant(), bytes, OpenBytes::sumUnlessZero);
        total += bytes;
    }

    private static @Nullable Long sumUnlessZero(long held, long more) {
        return held + more == 0 ? null : held + more;
    }

    /** In order. */
    List<Long> pieceIds() {
        return byPiece.keySet().stream().sorted().toList();
    }

    long total() {
        return total;
    }

    /**
     * Whether these and some others leave room for one more.
     *
     * @param heapFullness see {@link quire.spi.HeapRoom}
     */
    boolean leaveRoomBeside(OpenBytes others, long pieceId, String tenant, double heapFullness) {
        long ofPiece = byPiece.getOrDefault(pieceId, 0L) + others.byPiece.getOrDefault(pieceId, 0L);
        long ofTenant = byTenant.getOrDefault(tenant, 0L) + others.byTenant.getOrDefault(tenant, 0L);
        boolean isAmple = total + others.total < PER_JOURNAL && heapFullness < 1;
        return heapFullness < 2 && ofPiece < PER_PIECE && ofTenant < (isAmple ? PER_TENANT : ASSURED_PER_TENANT);
    }
}
