package quire.node.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.MalformedException;
import quire.model.metadata.MetadataPosition;

/**
 * Holds the {@link MetadataPosition} of the latest metadata that the node has seen, with the cluster's id and a checksum. A
 * missing or older one only makes the node a weaker witness, so nothing waits for it to be flushed.
 */
public final class MetadataPositionFile {
    static final String NAME = "metadata.bookmark";
    private static final Logger LOG = LoggerFactory.getLogger(MetadataPositionFile.class);

    private final Path file;
    private final Executor writer;
    private final AtomicReference<byte @Nullable []> unwritten = new AtomicReference<>();

    /** @param writer one thread, which may block */
    public MetadataPositionFile(Path dataDirectory, Executor writer) {
        this.file = dataDirectory.resolve(NAME);
        this.writer = writer;
    }

    public MetadataPosition read(long clusterId) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            MetadataPosition position = MetadataPosition.read(new ByteReader(bytes));
            return Arrays.equals(bytes, encode(clusterId, position)) ? position : MetadataPosition.NONE;
        } catch (IOException | MalformedException _) {
            return MetadataPosition.NONE;
        }
    }

    /** Doesn't block. Of those that come while the disk is busy, only the last is written. */
    public void write(long clusterId, MetadataPosition position) {
        if (unwritten.getAndSet(encode(clusterId, position)) == null) {
            writer.execute(this::writeLatest);
        }
    }

    private void writeLatest() {
        Path next = file.resolveSibling(NAME + ".next");
        try {
            Files.write(next, Objects.requireNonNull(unwritten.getAndSet(null)));
            try (FileChannel written = FileChannel.open(next, StandardOpenOption.WRITE)) {
                // Or a power cut could leave an empty file in place of the last one.
                written.force(false);
            }
            Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.debug("Could not save {}: {}", file, e.toString());
        }
    }

    private static byte[] encode(long clusterId, MetadataPosition position) {
        ByteWriter out = position.write(new ByteWriter()).int64(clusterId);
        CRC32C checksum = new CRC32C();
        checksum.update(out.toArray());
        return out.int32((int) checksum.getValue()).toArray();
    }
}
