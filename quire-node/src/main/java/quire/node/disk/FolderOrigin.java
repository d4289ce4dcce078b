package quire.node.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.quorum.disk.ChecksummedFile;

/**
 * Tells a copy of a data folder from its original, by two things that copying changes: when a file was born, and the serial of the volume under it.
 * Each is only compared with what was recorded, and never with a clock, which may have been set back.
 *
 * @param volume empty if the kernel doesn't say
 * @param runsSinceCopied the latest incarnations that have started on this very folder; none if it has never been seen to be a copy
 */
public record FolderOrigin(long bornMillis, String volume, List<Long> runsSinceCopied) {
    static final String NAME = "origin";
    /** Empty, and never written again. */
    static final String MARK = "origin.mark";

    private static final Logger LOG = LoggerFactory.getLogger(FolderOrigin.class);
    private static final int RUNS_KEPT = 64;

    /** A folder that can't be judged, as on a full disk, counts as it last did. */
    public static FolderOrigin atStartOf(long incarnation, Path data) {
        return atStartOf(incarnation, data, Path.of("/sys/dev/block"));
    }

    static FolderOrigin atStartOf(long incarnation, Path data, Path devices) {
        var origin = new FolderOrigin(0, "", List.of());
        try {
            Optional<FolderOrigin> saved = read(data.resolve(NAME));
            origin = saved.orElse(origin);
            Path mark = data.resolve(MARK);
            if (!Files.exists(mark)) {
                ChecksummedFile.flush(Files.createFile(mark));
            }
            var found = new FolderOrigin(
                    Files.readAttributes(mark, BasicFileAttributes.class)
                            .creationTime()
                            .toMillis(),
                    serialOf(deviceOf(mark, devices)),
                    List.of());
            origin = saved.isPresent() ? saved.get().followedBy(found, incarnation) : found;
            if (!saved.equals(Optional.of(origin))) {
                ChecksummedFile.write(data.resolve(NAME), origin.encode());
            }
        } catch (IOException e) {
            LOG.warn("Could not record whether {} is a copy: {}", data, e.toString());
        }
        return origin;
    }

    private FolderOrigin followedBy(FolderOrigin found, long incarnation) {
        boolean isNewCopy = found.bornMillis != bornMillis
                || (!volume.isEmpty() && !found.volume.isEmpty() && !found.volume.equals(volume));
        if (isNewCopy) {
            LOG.info(
                    "The data folder is a copy. Unless it was made after a clean stop, it can't show by itself what was committed.");
        }
        List<Long> earlier = isNewCopy ? List.of() : runsSinceCopied;
        return isNewCopy || !earlier.isEmpty()
                ? new FolderOrigin(
                        found.bornMillis,
                        found.volume,
                        Stream.concat(Stream.of(incarnation), earlier.stream())
                                .limit(RUNS_KEPT)
                                .toList())
                : found;
    }

    /** Whether that incarnation ran on the original, and so may have written more than was copied. */
    public boolean wasCopiedSince(long incarnation) {
        return !runsSinceCopied.isEmpty() && !runsSinceCopied.contains(incarnation);
    }

    /** Linux packs twelve bits of the major number between the minor's low eight and its rest. */
    static Path deviceOf(Path file, Path devices) throws IOException {
        long number = (Long) Files.getAttribute(file, "unix:dev");
        return devices.resolve(((number >> 8) & 0xfff) + ":" + ((number & 0xff) | ((number >> 12) & 0xfff00)));
    }

    /** That of a logical volume, of a disk, or of a partition's disk. */
    private static String serialOf(Path device) {
        for (String name : List.of("dm/uuid", "device/serial", "../device/serial")) {
            try {
                return Files.readString(device.resolve(name)).strip();
            } catch (IOException _) {
                // It is another kind of device.
            }
        }
        return "";
    }

    private byte[] encode() {
        return new ByteWriter()
                .int64(bornMillis)
                .string(volume)
                .list(runsSinceCopied, (run, out) -> out.int64(run))
                .toArray();
    }

    private static Optional<FolderOrigin> read(Path file) throws IOException {
        return (Files.exists(file) ? ChecksummedFile.read(file) : Optional.<byte[]>empty())
                .map(bytes -> ByteReader.ofFields(ByteBuffer.wrap(bytes)))
                .map(in -> new FolderOrigin(in.int64(), in.string(), in.list(ByteReader::int64)));
    }
}
