package quire.kafka.cluster;

/**
 * This node can't show that its copy of the metadata is current, and the answer depends on that. A request that fails
 * with it has its connection closed, since a listing has no error that clients heed: they would take it for empty.
 * After a close they ask again, of another node if they know one.
 */
public final class StaleMetadataException extends RuntimeException {
    StaleMetadataException() {
        this("no controller could confirm that this node's metadata is current");
    }

    /** For a listing that would be incomplete for another reason. */
    public StaleMetadataException(String reason) {
        super(reason, null, false, false);
    }
}
