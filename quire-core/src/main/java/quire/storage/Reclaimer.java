package quire.storage;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space of dead batches, by deleting and splitting data files. The background thread's.
 *
 * <p>The replicas know exactly how many bytes they retain, but not in which files. So while the files' last surveys add
 * up to much more than that, it surveys them in turn, and otherwise it does nothing. Since "much" is a share of what is
 * retained, the cost follows the rate at which data dies, not the amount kept nor the number of partitions.
 */
final class Reclaimer {
    private static final Logger LOG = LoggerFactory.getLogger(Reclaimer.class);
    private static final long RETRY_MILLIS = 1_000;
    private static final int FILES_PER_MILLI_OF_REST = 4;

    private final StoreParts parts;
    private final Contents contents;
    private final SpaceGauge gauge;
    private final LogWriter log;
    private final RandomGenerator random;
    private final SplitPolicy policy;
    /** The settled files, oldest first. */
    private final Map<DataFile, FileUsage> settled = new LinkedHashMap<>();
    /** The same, least recently surveyed first, but for those being split. */
    private final SequencedSet<FileUsage> surveyOrder = new LinkedHashSet<>();

    /** Those of them that have had no survey yet. */
    private final SequencedSet<FileUsage> unsurveyed = new LinkedHashSet<>();

    private final SequencedSet<DataFile> unsettled;
    /** Those that must go however much of them is live, in the order in which they were found. */
    private final SequencedSet<FileUsage> condemned = new LinkedHashSet<>();

    private final Deque<FileUsage> toCheckBeforeSplit = new ArrayDeque<>();
    private final List<FileUsage> chosen = new ArrayList<>();
    private @Nullable Split split;

    private long nextSegmentAddress;

    /** In the settled files, as of their last surveys. Headers count as dead. */
    private long locatedDeadBytes;

    /** All the files' size at the last tick, and as splitting has changed it since. */
    private long fileBytes;

    private long budgetBytes;
    private long budgetedAddress;
    private long chooseAtMillis = Long.MIN_VALUE;
    private long retiredBytes;

    Reclaimer(StoreParts parts, Contents contents, SpaceGauge gauge, LogWriter log, RandomGenerator random) {

        this.parts = parts;
        this.contents = contents;
        this.gauge = gauge;
        this.log = log;
        this.random = random;
        this.policy = new SplitPolicy(parts.config());

        this.budgetedAddress = log.endAddress();
        this.nextSegmentAddress = log.endAddress();
        this.unsettled = new LinkedHashSet<>(parts.files().all());
    }

    /** Takes in newly settled files, and allows splitting as much as the log has written, and some more. */
    void tick(Outlook outlook) {
        for (DataFile segment : parts.files().segmentsFrom(nextSegmentAddress)) {
            unsettled.add(segment);
            nextSegmentAddress = segment.address() + 1;
        }
        for (var files = unsettled.iterator(); files.hasNext(); ) {
            DataFile file = files.next();
            if (outlook.isSettled(file)) {
                admit(file, outlook);
                files.remove();
            }
        }
        fileBytes = parts.files().bytes();
        long earned =
                outlook.flushedAddress() - budgetedAddress + parts.config().stepBytes();
        budgetBytes = Math.min(budgetBytes + earned, parts.config().segmentBytes());
        budgetedAddress = outlook.flushedAddress();
    }

    private void admit(DataFile file, Outlook outlook) {
        FileUsage usage = new FileUsage(file, outlook.nowMillis());
        settled.put(file, usage);
        unsurveyed.add(usage);
        surveyOrder.addLast(usage);
    }

    /** Has the file deleted or split. Returns false if it can't be yet, because it holds uncommitted entries. */
    boolean condemn(DataFile file, Outlook outlook) throws IOException {
        FileUsage usage = settled.get(file);
        if (usage != null) {
            condemned.add(usage);
            if (!chosen.contains(usage)) {
                survey(usage, outlook);
            }
        }
        return usage != null;
    }

    boolean hasCondemned() {
        return !condemned.isEmpty();
    }

    boolean isSplitting() {
        return split != null;
    }

    /** Returns whether it did anything. */
    boolean step(Outlook outlook) throws IOException {
        boolean isShortOfSpace = gauge.space(outlook.flushedAddress()) != Store.Space.ENOUGH;
        boolean surveyed = surveyIfDue(outlook, isShortOfSpace);
        try {
            return stepSplit(outlook, isShortOfSpace) || surveyed;
        } catch (DiskFullException | DamagedRunException e) {
            LOG.warn("Splitting is put off: {}", e.getMessage());
            if (split != null) {
                split.abandon();
            }
            split = null;
            chosen.forEach(usage -> surveyOrder.addFirst(usage.outdated()));
            chosen.clear();
            toCheckBeforeSplit.clear();
            chooseAtMillis = outlook.nowMillis() + RETRY_MILLIS;
            return false;
        }
    }

    private boolean surveyIfDue(Outlook outlook, boolean isShortOfSpace) throws IOException {
        long unlocatedDeadBytes = fileBytes - locatedDeadBytes - outlook.retainedBytes();
        long tolerated = isShortOfSpace
                ? outlook.retainedBytes() / 64
                : Math.max(parts.config().segmentBytes() / 8, outlook.retainedBytes() / 8);
        if (gauge.space(outlook.flushedAddress()) == Store.Space.FULL) {
            // Consumer groups go on writing, and what they have overwritten must come back before their room runs out.
            tolerated = Math.min(tolerated, parts.config().segmentBytes() / 4);
        }
        if (unlocatedDeadBytes <= tolerated) {
            return false;
        }
        FileUsage next = nextToSurvey(outlook);
        if (next == null) {
            // They must be in the segment that is being written.
            parts.supervisor().onEngine(() -> log.closeSegmentIfMostlyDead(unlocatedDeadBytes));
            return false;
        }
        surveyOrder.addLast(next);
        survey(next, outlook);
        return true;
    }

    private @Nullable FileUsage nextToSurvey(Outlook outlook) {
        if (!surveyOrder.isEmpty() && surveyOrder.getFirst().isWorthSurveying(outlook)) {
            return surveyOrder.getFirst();
        }
        return unsurveyed.isEmpty() ? null : unsurveyed.getFirst();
    }

    private void survey(FileUsage usage, Outlook outlook) throws IOException {
        unsurveyed.remove(usage);
        if (!usage.isUpToDate(outlook)) {
            long liveBefore = usage.liveBatchBytes();
            contents.read(usage.file, entries -> usage.survey(entries.filter(parts.liveness()::isLive), outlook));
            locatedDeadBytes += liveBefore - usage.liveBatchBytes();
        }
        if (usage.liveBytes() == 0) {
            retire(usage);
        }
    }

    private boolean stepSplit(Outlook outlook, boolean isShortOfSpace) throws IOException {
        if (!toCheckBeforeSplit.isEmpty()) {
            survey(toCheckBeforeSplit.remove(), outlook);
        } else if (chosen.isEmpty()) {
            return outlook.nowMillis() >= chooseAtMillis && choose(outlook, isShortOfSpace);
        } else if (split == null) {
            split = new Split(parts, contents, List.copyOf(chosen), this::newSortedFile, log.identity());
        } else if (budgetBytes > 0 || isShortOfSpace) {
            long copiedBytes = split.step();
            budgetBytes = Math.max(budgetBytes - copiedBytes, -parts.config().segmentBytes());
            if (copiedBytes == 0) {
                finish(split, outlook);
            }
        } else {
            return false;
        }
        return true;
    }

    private boolean choose(Outlook outlook, boolean isShortOfSpace) {
        chosen.addAll(policy.choose(settled.values(), condemned, outlook, isShortOfSpace, gauge.roomBytes()));
        chosen.forEach(surveyOrder::remove);
        chosen.forEach(unsurveyed::remove);
        toCheckBeforeSplit.addAll(chosen);
        // Choosing looks at every file, so the more there are, the longer it rests after finding nothing.
        long restMillis = 1 + (isShortOfSpace ? 0 : settled.size() / FILES_PER_MILLI_OF_REST);
        chooseAtMillis = outlook.nowMillis() + (chosen.isEmpty() ? restMillis : 0);
        return !chosen.isEmpty();
    }

    private DataFile newSortedFile() {
        return parts.files().newSortedFile(random.nextInt());
    }

    private void finish(Split done, Outlook outlook) throws IOException {
        List<DataFile> outputs = done.publish();
        split = null;
        done.inputs().forEach(this::retire);
        for (DataFile file : outputs) {
            admit(file, outlook);
            fileBytes += file.length();
        }
    }

    private void retire(FileUsage usage) {
        DataFile file = usage.file;
        if (file.isDamaged()) {
            LOG.error(
                    "{} in {} was damaged. Other replicas will restore what it lost. Check the disk.",
                    file,
                    parts.disk());
            parts.doubts().suspectHoles();
        }
        parts.files().remove(file);
        settled.remove(file);
        surveyOrder.remove(usage);
        chosen.remove(usage);
        condemned.remove(usage);
        contents.forget(file);
        parts.trash().add(file);
        parts.trash().add(Contents.nameFor(file), 0);
        fileBytes -= file.length();
        locatedDeadBytes -= file.length() - usage.liveBatchBytes();
        retiredBytes += file.length();
        if (retiredBytes > 2 * Math.max(parts.files().bytes(), parts.config().segmentBytes())) {
            retiredBytes = 0;
            parts.index().shedDeadEntries();
        }
    }
}
