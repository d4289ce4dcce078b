package quire.node.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.metadata.Build;
import quire.model.metadata.Versions;
import quire.quorum.disk.ChecksummedFile;

/** The highest cluster version that a node has seen. The first needs no file. */
public final class ClusterVersionFile {
    static final String NAME = "cluster.version";
    private static final Logger LOG = LoggerFactory.getLogger(ClusterVersionFile.class);

    private final Path file;
    private volatile int highest;

    /** A damaged or unreadable file is passed over, since the controllers still refuse an older build. */
    public ClusterVersionFile(Path data) throws IOException {
        file = data.resolve(NAME);
        highest = Files.exists(file) ? read(file) : 0;
    }

    private static int read(Path file) throws ChecksummedFile.OtherVersionException {
        try {
            return ChecksummedFile.read(file)
                    .map(bytes -> new ByteReader(bytes).int32())
                    .orElse(0);
        } catch (ChecksummedFile.OtherVersionException e) {
            throw e;
        } catch (IOException e) {
            LOG.warn(
                    "Could not read the cluster version in {}, and will learn it from the controllers: {}",
                    file,
                    e.toString());
            return 0;
        }
    }

    public int highest() {
        return highest;
    }

    /** @throws IOException with a one-line message */
    void requireSupportBy(Build build) throws IOException {
        if (highest > build.newest()) {
            throw new IOException(build.refusal(highest).orElseThrow() + ". The data folder is unchanged");
        }
    }

    public void keep(int version, Executor disk) {
        int before = highest;
        if (version > Math.max(before, Versions.FIRST)) {
            highest = version;
            disk.execute(() -> {
                try {
                    ChecksummedFile.write(file, new ByteWriter().int32(version).toArray());
                } catch (IOException e) {
                    highest = before; // The next change of metadata tries again.
                    LOG.warn("Could not save the cluster version in {}: {}", file, e.toString());
                }
            });
        }
    }
}
