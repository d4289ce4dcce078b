package quire.upgrade;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.quorum.disk.ChecksummedFile;
import quire.quorum.disk.VoterDisk;
import quire.quorum.disk.VoterIdentity;
import quire.storage.disk.FileDisk;

/**
 * Converts a controller's files from format 2. Their contents have only gained optional parts since, so each gets a new header.
 *
 * <p>Each file is replaced whole and durably. The voter's own file goes last, so a start that finds it converted has nothing to do.
 */
public final class ControllerUpgrade {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerUpgrade.class);
    private static final int OLD_VERSION = 2;

    private ControllerUpgrade() {}

    /** Comes before anything else reads the voter's folder. */
    @SuppressWarnings("try")
    public static void run(Path storeFolder, Path voterFolder) throws IOException {
        Path voter = VoterIdentity.fileIn(voterFolder);
        if (!isKnownToBeOld(voter)) {
            return;
        }
        // The store's lock also covers the controller's files, which the old release may still be using.
        try (FileDisk _ = FileDisk.at(storeFolder)) {
            for (Path snapshot : VoterDisk.snapshots(voterFolder).files()) {
                // Ratis adds one to a snapshot that it installs, and it would no longer match.
                Files.deleteIfExists(Path.of(snapshot + ".md5"));
                convert(snapshot);
            }
            convert(voter);
        }
        LOG.info("Upgraded the controller's files from format {}", OLD_VERSION);
    }

    /** A file that can't be read is left for the voter, which keeps trying while the rest of the node runs. */
    private static boolean isKnownToBeOld(Path voter) {
        try {
            return oldContentOf(voter).isPresent();
        } catch (IOException _) {
            return false;
        }
    }

    /** One that is damaged is left for the voter to repair. */
    private static void convert(Path file) throws IOException {
        Optional<byte[]> content = oldContentOf(file);
        if (content.isPresent()) {
            ChecksummedFile.write(file, content.get());
        }
    }

    private static Optional<byte[]> oldContentOf(Path file) throws IOException {
        return ChecksummedFile.readAnyVersion(file)
                .filter(found -> found.version() == OLD_VERSION)
                .map(ChecksummedFile.Versioned::content);
    }
}
