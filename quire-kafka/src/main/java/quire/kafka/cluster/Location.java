package quire.kafka.cluster;

import org.apache.kafka.common.protocol.Errors;
import quire.broker.LedJournal;
import quire.broker.ReadableJournal;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;

/** Where a partition is, as far as this node can tell. */
public sealed interface Location {
    Errors error();

    record Here(Topic topic, int index, Route route, ReadableJournal journal) implements Location {
        @Override
        public Errors error() {
            return Errors.NONE;
        }

        /** The leader epoch that clients see. */
        public int epoch() {
            return route.clientEpoch(journal.epoch());
        }

        /** False if this node only follows the journal. */
        public boolean isLed() {
            return journal instanceof LedJournal;
        }

        /** Only a fetch is ever located at a follower. */
        public LedJournal led() {
            return (LedJournal) journal;
        }

        public long pieceId() {
            return route.pieceId();
        }

        public long startOffset() {
            return journal.startOffset(pieceId());
        }

        public long nextOffset() {
            return journal.nextOffset(pieceId());
        }

        public long stableOffset() {
            return journal.stableOffset(pieceId());
        }
    }

    /**
     * It exists or may exist, but this client can't be served here and now. The error is retriable, except the one for
     * another tenant's name.
     */
    record Elsewhere(Errors error) implements Location {}

    /** It, or the right to use it, isn't in this node's catalog, which proves nothing until the catalog has been synced. */
    record Unknown(Errors error) implements Location {
        /** What a client may be told once a sync has succeeded or failed. */
        public Errors errorAfterSync(boolean synced) {
            return synced ? error : Errors.NOT_LEADER_OR_FOLLOWER;
        }
    }
}
