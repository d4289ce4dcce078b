package quire.storage.logstore;

import java.io.IOException;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.storage.checkpoint.DiskRecovery;
import quire.storage.disk.Disk;

/**
 * An empty file whose name says that a run of the node has ended, and how much of the log it had flushed. A copy of the disk
 * from before that lacks the file, or that much of the log.
 */
final class CleanStop {
    private static final Logger LOG = LoggerFactory.getLogger(CleanStop.class);
    private static final Pattern NAME = Pattern.compile("stopped-(\\p{XDigit}{16})-(\\d{1,18})");

    private CleanStop() {}

    /** It isn't flushed: losing it only makes journals wait, and a stop must not wait for a slow disk. */
    static void record(Disk disk, long incarnation, long flushedAddress) {
        try {
            for (String name : disk.list().keySet()) {
                if (NAME.matcher(name).matches()) {
                    disk.delete(name);
                }
            }
            disk.create("stopped-" + HexFormat.of().toHexDigits(incarnation) + "-" + flushedAddress);
        } catch (IOException e) {
            LOG.warn("Could not record a clean stop in {}: {}", disk, e.toString());
        }
    }

    /** The run's incarnation, or 0. */
    static long recall(DiskRecovery recovery) {
        long incarnation = 0;
        for (String name : recovery.listing().keySet()) {
            Matcher parts = NAME.matcher(name);
            if (parts.matches() && isBorneOut(parts, recovery)) {
                incarnation = Long.parseUnsignedLong(parts.group(1), 16);
            }
        }
        return incarnation;
    }

    /** A file that the log doesn't bear out must go before the log grows. */
    static void deleteUnfounded(Disk disk, DiskRecovery recovery) throws IOException {
        for (String name : recovery.listing().keySet()) {
            Matcher parts = NAME.matcher(name);
            if (parts.matches() && !isBorneOut(parts, recovery)) {
                disk.delete(name);
                disk.syncDirectory();
            }
        }
    }

    private static boolean isBorneOut(Matcher parts, DiskRecovery recovery) {
        return recovery.losses().isEmpty()
                && recovery.checkpoint().logAddress() + recovery.replayedBytes() >= Long.parseLong(parts.group(2));
    }
}
