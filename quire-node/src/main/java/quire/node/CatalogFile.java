package quire.node;

import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the node's {@link quire.model.CatalogImage}. Losing it costs one larger pull, so it is never flushed. */
final class CatalogFile {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogFile.class);

    private final Path file;

    CatalogFile(Path dataDirectory) {
        file = dataDirectory.resolve("catalog.cache");
    }

    byte[] read() {
        try (var in = new FileInputStream(file.toFile())) {
            return in.readAllBytes();
        } catch (IOException _) {
            return new byte[0];
        }
    }

    void write(byte[] image) {
        Path next = file.resolveSibling("catalog.next");
        try {
            try (var out = new FileOutputStream(next.toFile())) {
                out.write(image);
            }
            Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.warn("Could not save {}, so the next start will pull more metadata: {}", file, e.toString());
        }
    }
}
