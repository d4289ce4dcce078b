package quire.storage;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SortedMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Gets deleted topics' messages off the disk, however few they are among those that are kept. It does nothing until a
 * topic is deleted, and then sweeps: it closes the open segment, gives up all that is left of files' earlier lives, and
 * reads every table of contents, so that the {@link Reclaimer} can rewrite the files that hold such a message.
 *
 * <p>An empty file's name says how many deletions have been dealt with, so a restart repeats only an unfinished sweep. The
 * engine thread asks for sweeps, and the background thread makes them.
 */
final class Erasure {
    private static final String PREFIX = "erased-";

    /** By then the journals have committed the deletion, so its batches are dead. */
    private static final long DELAY_MILLIS = 5_000;

    /** The deletions of a minute share a sweep, and on a large store sweeps take at most half of the time. */
    private static final long REST_MILLIS = 60_000;

    private static final long SETTLING_MILLIS = 10_000;
    private static final long UNKNOWN = -1;

    /** Compared by identity. */
    private record Request(long deletions, LongPredicate isDeleted) {}

    private static final class Sweep {
        final Request request;
        final long startMillis;

        /** Segments from here on were begun after the sweep, in clean files. The engine thread sets it. */
        volatile long cleanAddress = UNKNOWN;

        @Nullable
        Deque<DataFile> unread;

        boolean missedSome;

        Sweep(Request request, long startMillis) {
            this.request = request;
            this.startMillis = startMillis;
        }
    }

    private final StoreParts parts;
    private final LogWriter log;
    private final Contents contents;
    private final Reclaimer reclaimer;

    /** The engine thread's. */
    private long deletionsSeen;

    private volatile @Nullable Request latest;
    private @Nullable Request swept;
    private @Nullable Sweep sweep;
    private @Nullable String marker;
    private long startAtMillis = Long.MIN_VALUE;

    Erasure(StoreParts parts, LogWriter log, Contents contents, Reclaimer reclaimer, SortedMap<String, Long> listing) {
        this.parts = parts;
        this.log = log;
        this.contents = contents;
        this.reclaimer = reclaimer;
        for (String name : listing.keySet()) {
            if (name.matches(PREFIX + "\\d{1,18}")) {
                marker = name;
                deletionsSeen = Long.parseLong(name.substring(PREFIX.length()));
            }
        }
    }

    /** For the engine thread. See {@link Store#erase}. */
    void request(long deletions, LongPredicate isDeleted, boolean evenIfSeen) {
        if (deletions != deletionsSeen || evenIfSeen) {
            deletionsSeen = deletions;
            latest = new Request(deletions, isDeleted);
        }
    }

    /** Returns whether it did anything. */
    boolean step(Outlook outlook) throws IOException {
        Request wanted = latest;
        if (sweep != null) {
            return advance(sweep, outlook);
        } else if (wanted == null) {
            startAtMillis = outlook.nowMillis() + DELAY_MILLIS;
        } else if (wanted == swept) {
            startAtMillis = Math.max(startAtMillis, outlook.nowMillis() + DELAY_MILLIS);
            markIfDone(wanted);
        } else {
            unmark();
            if (outlook.nowMillis() >= startAtMillis) {
                begin(wanted, outlook);
            }
        }
        return false;
    }

    private void begin(Request request, Outlook outlook) throws IOException {
        parts.spares().reuseOnlyFrom(Long.MAX_VALUE);
        Sweep begun = new Sweep(request, outlook.nowMillis());
        sweep = begun;
        parts.supervisor().onEngine(() -> {
            log.closeSegment();
            begun.cleanAddress = log.endAddress();
        });
    }

    private boolean advance(Sweep under, Outlook outlook) throws IOException {
        if (under.unread == null) {
            if (!mayList(under, outlook)) {
                return false;
            }
            parts.spares().reuseOnlyFrom(under.cleanAddress);
            under.unread = new ArrayDeque<>(parts.files().all().stream()
                    .filter(file -> file.isSorted() || file.address() < under.cleanAddress)
                    .toList());
        }
        if (under.unread.peek() instanceof DataFile file) {
            if (parts.files().holding(file.address()) == file) {
                examine(file, under, outlook);
            }
            under.unread.remove();
            return true;
        }
        sweep = null;
        swept = under.missedSome ? null : under.request;
        startAtMillis = outlook.nowMillis() + Math.max(REST_MILLIS, outlook.nowMillis() - under.startMillis);
        return false;
    }

    /** A split that is under way may have copied a batch before it died, into a file that isn't listed yet. */
    private boolean mayList(Sweep under, Outlook outlook) {
        long clean = under.cleanAddress;
        boolean hasSettled = outlook.pinned().stream().noneMatch(file -> file.address() < clean)
                || outlook.nowMillis() - under.startMillis > SETTLING_MILLIS;
        return clean != UNKNOWN && outlook.closedAddress() >= clean && hasSettled && !reclaimer.isSplitting();
    }

    private void examine(DataFile file, Sweep under, Outlook outlook) throws IOException {
        if (!file.isSorted() && !file.isDamaged()) {
            parts.spares().cutOffEarlierLife(file);
        }
        boolean holdsDead = contents.read(file, entries -> {
            boolean found = false;
            for (IndexEntry entry = entries.next(); entry != null; entry = entries.next()) {
                if (under.request.isDeleted().test(entry.partitionId())) {
                    // It is live only if its journal can't commit, or this replica is behind.
                    boolean isLive = parts.liveness().isLive(entry);
                    under.missedSome |= isLive;
                    found |= !isLive;
                }
            }
            return found;
        });
        if (holdsDead && !reclaimer.condemn(file, outlook)) {
            under.missedSome = true;
        }
    }

    private void unmark() throws IOException {
        if (marker != null) {
            parts.disk().delete(marker);
            parts.disk().syncDirectory();
            marker = null;
        }
    }

    private void markIfDone(Request done) throws IOException {
        if (marker == null && !reclaimer.hasCondemned() && parts.trash().bytesOnDisk() == 0) {
            parts.disk().syncDirectory();
            parts.disk().create(PREFIX + done.deletions());
            marker = PREFIX + done.deletions();
        }
    }
}
