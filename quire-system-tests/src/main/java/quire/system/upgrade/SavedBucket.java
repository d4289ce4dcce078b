package quire.system.upgrade;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A ZIP file of a bucket with one cluster's backups, and of what that cluster's clients last saw.
 *
 * <pre>
 * buckets/       the folder of a {@link TestBucket}'s server
 * key            the cluster's bucket.key
 * contents.txt   the {@link ClusterContents}
 * </pre>
 */
public record SavedBucket(String release) {
    public static final String PREFIX = "saved";

    public SavedCluster archive() {
        return new SavedCluster(release + "-bucket");
    }

    void saveFrom(Path server, List<String> contents) throws IOException {
        Path kept = Files.createDirectory(server.resolve("kept"));
        for (String name : List.of("buckets", "key")) {
            Files.move(server.resolve(name), kept.resolve(name));
        }
        Files.write(kept.resolve(SavedCluster.CONTENTS), contents);
        archive().saveFrom(kept);
    }
}
