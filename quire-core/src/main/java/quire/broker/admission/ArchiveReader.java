package quire.broker.admission;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import quire.model.CommittedBatch;
import quire.model.ForgottenStretch;

/** Reads forgotten producers' rows, in whichever journal they lie. */
public interface ArchiveReader {
    /** Some batches of a stretch from an offset on, and none only if none is left. */
    CompletableFuture<List<CommittedBatch>> read(
            String tenant, ForgottenStretch stretch, long offset, int maxBytes, boolean isUrgent);
}
