package quire.kafka.api.produce.unsequenced;

import quire.kafka.cluster.PartitionRef;
import quire.kafka.compat.ClientProfile;
import quire.model.RetryStyle;
import quire.model.entry.BatchBytes;
import quire.model.metadata.Topic;

/**
 * One partition's batch from a producer without idempotence.
 *
 * @param sentFingerprint of the batch as its client sent it, or {@link RetryStyle#NO_FINGERPRINT} if it hasn't been changed since
 */
public record UnsequencedWrite(
        PartitionRef partition, BatchBytes batch, ClientProfile client, boolean wantsAnswer, long sentFingerprint) {
    public UnsequencedWrite {
        if (batch.producerId() >= 0) {
            throw new IllegalArgumentException("an idempotent batch keeps its order by its sequence numbers");
        }
    }

    /** Whether a refusal at a change of leader could cost it its place, or lose it. */
    boolean mayBeForwarded() {
        return !wantsAnswer || client.retriesEachBatchAlone();
    }

    boolean mustPassGate() {
        return wantsAnswer && client.rewindsAfterRefusal();
    }

    ForwardedWrites.Write forForwarding(Topic topic) {
        return new ForwardedWrites.Write(topic.number(), partition.index(), batch, receiptFingerprint(), wantsAnswer);
    }

    /** By which its retry is known at another node. */
    private long receiptFingerprint() {
        if (!wantsAnswer || !client.retriesSameBatch()) {
            return RetryStyle.NO_FINGERPRINT;
        }
        return sentFingerprint == RetryStyle.NO_FINGERPRINT ? batch.fingerprint() : sentFingerprint;
    }
}
