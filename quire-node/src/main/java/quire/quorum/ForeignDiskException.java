package quire.quorum;

import java.io.IOException;
import java.nio.file.Path;

/** The disk belongs to another node or cluster. Unlike other trouble with it, trying again won't help. */
final class ForeignDiskException extends IOException {
    private static final long serialVersionUID = 1;

    ForeignDiskException(Path directory, String owner, String expected) {
        super("The controller's files in " + directory + " belong to " + owner + ", not to " + expected
                + ". Give this node its own disk, or an empty one.");
    }

    static ForeignDiskException ofCluster(Path directory, long owner, long expected) {
        return new ForeignDiskException(directory, "another cluster, " + owner, "cluster " + expected);
    }
}
