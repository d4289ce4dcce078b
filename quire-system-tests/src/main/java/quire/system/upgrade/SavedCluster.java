package quire.system.upgrade;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import quire.system.Distribution;

/**
 * A ZIP file of the data folders of three nodes, and of what their clients last saw. The nodes' reserves are left out.
 *
 * <pre>
 * node-1/, node-2/, node-3/
 * contents.txt        the {@link ClusterContents}
 * batches.txt         some {@link SentBatch}es, each with "=" and its offset
 * usage.json          what `quire tenant usage --json` said last
 * usage-earlier.json  the same, from before every node's last restart
 * </pre>
 */
public record SavedCluster(String name) {
    public static final String CONTENTS = "contents.txt";
    public static final String BATCHES = "batches.txt";
    public static final String USAGE = "usage.json";
    public static final String EARLIER_USAGE = "usage-earlier.json";

    private Path file() {
        return Distribution.checkout().resolve("quire-core/src/test/resources/releases/" + name + ".zip");
    }

    boolean exists() {
        return Files.exists(file());
    }

    void saveFrom(Path folder) throws IOException {
        Files.createDirectories(file().resolveSibling(""));
        Files.deleteIfExists(file());
        try (FileSystem zip = FileSystems.newFileSystem(file(), Map.of("create", true))) {
            copy(folder, zip.getPath("/"));
        }
    }

    public void unpackInto(Path folder) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(file())) {
            copy(zip.getPath("/"), folder);
        }
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                String relative = from.relativize(path).toString();
                if (Files.isDirectory(path)) {
                    Files.createDirectories(to.resolve(relative));
                } else if (!relative.matches("node-\\d\\.log|.*/reserve(-\\d+)?")) {
                    Files.copy(path, to.resolve(relative));
                }
            }
        }
    }
}
