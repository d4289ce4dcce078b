package quire.storage.reclaim;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.storage.Store;
import quire.storage.StoreConfig;
import quire.storage.disk.DiskFullException;
import quire.storage.index.DamagedRunException;
import quire.storage.index.IndexEntry;
import quire.storage.log.DataFile;
import quire.storage.log.DataFiles;
import quire.storage.log.LogWriter;
import quire.storage.log.StoreSnapshot;
import quire.storage.log.TablesOfContents;

/**
 * Frees the space of dead batches, by deleting and rewriting data files. The background thread's.
 *
 * <p>The replicas know exactly how many bytes they retain, but not in which files. So while the files' last surveys add
 * up to much more than that, it surveys them in turn, and otherwise it does nothing. Since "much" is a share of what is
 * retained, the cost follows the rate at which data dies, not the amount kept nor the number of partitions.
 */
public final class Reclaimer {
    private static final Logger LOG = LoggerFactory.getLogger(Reclaimer.class);
    private static final long RETRY_MILLIS = 1_000;
    private static final int FILES_PER_MILLI_OF_REST = 64;

    // Between two surveys of one file.
    private static final long LEAST_REST_MILLIS = 500;
    private static final long MOST_REST_MILLIS = 3_000;
    private static final long SURVEYED_BYTES_PER_MILLI = 1 << 20;

    /** Dead bytes that pass for live can keep a file of four times their size from being rewritten. */
    private static final int NEGLIGIBLE_BYTES = 1 << 20;

    /** So erasing copies at most three bytes for each that was deleted. */
    private static final int REWRITE_FOR_ONE_IN = 4;

    private final StoreConfig config;
    private final DataFiles files;
    private final Predicate<IndexEntry> isRetained;
    private final SegmentRewrite.Factory rewrites;
    private final FileRetirer retirer;
    private final TablesOfContents contents;
    private final KeptFiles kept;
    private final BatchBlanker blanker;
    private final SpaceGauge gauge;
    private final LogWriter log;

    private final RewritePolicy policy;
    /** The settled files, oldest first. */
    private final Map<DataFile, FileUsage> settled = new LinkedHashMap<>();
    /** The same, least recently surveyed first, but for those being rewritten or kept. */
    private final SequencedSet<FileUsage> surveyOrder = new LinkedHashSet<>();

    /** Those of them that have had no survey yet. */
    private final SequencedSet<FileUsage> unsurveyed = new LinkedHashSet<>();

    private final SequencedSet<DataFile> unsettled;
    /** Those that must go however much of them is live, in the order in which they were found. */
    private final SequencedSet<FileUsage> condemned = new LinkedHashSet<>();

    private final Deque<FileUsage> toCheckBeforeRewrite = new ArrayDeque<>();
    private final List<FileUsage> chosen = new ArrayList<>();
    private @Nullable SegmentRewrite rewrite;

    private long nextSegmentAddress;
    private long newestSegmentMillis = Long.MIN_VALUE;
    private long allUpToDateAtDeaths = Long.MIN_VALUE;

    /** In the settled files, as of their last surveys. Headers count as dead. */
    private long locatedDeadBytes;

    /** All the files' size at the last tick, and as rewriting has changed it since. */
    private long fileBytes;

    private long budgetBytes;
    private long budgetedAddress;
    private long chooseAtMillis = Long.MIN_VALUE;

    public Reclaimer(
            StoreConfig config,
            DataFiles files,
            Predicate<IndexEntry> isRetained,
            SegmentRewrite.Factory rewrites,
            FileRetirer retirer,
            TablesOfContents contents,
            KeptFiles kept,
            BatchBlanker blanker,
            SpaceGauge gauge,
            LogWriter log) {

        this.config = config;
        this.files = files;
        this.isRetained = isRetained;
        this.rewrites = rewrites;
        this.retirer = retirer;
        this.contents = contents;
        this.kept = kept;
        this.blanker = blanker;
        this.gauge = gauge;
        this.log = log;

        this.policy = new RewritePolicy(config);

        this.budgetedAddress = log.endAddress();
        this.nextSegmentAddress = log.endAddress();
        this.unsettled = new LinkedHashSet<>(files.all());
    }

    /** Takes in newly settled files, and allows rewriting as much as the log has written, and some more. */
    public void tick(StoreSnapshot snapshot) {
        for (DataFile segment : files.segmentsFrom(nextSegmentAddress)) {
            unsettled.add(segment);
            nextSegmentAddress = segment.address() + 1;
            newestSegmentMillis = snapshot.nowMillis();
        }
        for (var waiting = unsettled.iterator(); waiting.hasNext(); ) {
            DataFile file = waiting.next();
            if (snapshot.isSettled(file)) {
                admit(file, snapshot);
                waiting.remove();
            }
        }
        fileBytes = files.bytes();
        long earned = snapshot.flushedAddress() - budgetedAddress + config.stepBytes();
        budgetBytes = Math.min(budgetBytes + earned, config.segmentBytes());
        budgetedAddress = snapshot.flushedAddress();
    }

    private void admit(DataFile file, StoreSnapshot snapshot) {
        FileUsage usage = new FileUsage(file, snapshot.nowMillis());
        settled.put(file, usage);
        unsurveyed.add(usage);
        surveyOrder.addLast(usage);
    }

    /**
     * Has the file's deleted batches overwritten, or else the file deleted or rewritten. Returns false if it can't be yet, because it
     * holds uncommitted entries.
     */
    boolean erase(DataFile file, LongPredicate isDeleted, StoreSnapshot snapshot) throws IOException {
        FileUsage usage = settled.get(file);
        if (usage == null) {
            return false;
        }
        usage.isDeleted = isDeleted;
        List<IndexEntry> dead = blanker.findDead(file, isDeleted);
        long cost = dead.stream().mapToLong(blanker::costOf).sum();
        if (!file.isDamaged() && cost < file.length() / REWRITE_FOR_ONE_IN) {
            blanker.request(file, dead);
            return true;
        }
        condemned.add(usage);
        if (kept.contains(usage)) {
            blanker.request(file, dead);
        } else if (!chosen.contains(usage)) {
            survey(usage, snapshot);
        }
        return true;
    }

    boolean mayErase() {
        return blanker.hasRoom();
    }

    boolean isErasing() {
        return !condemned.isEmpty()
                || !blanker.isIdle()
                || settled.values().stream().anyMatch(usage -> usage.isDeleted != null && usage.file.isDamaged());
    }

    /** What the rewrite that is under way has written. */
    public long unpublishedBytes() {
        return rewrite == null ? 0 : rewrite.writtenBytes();
    }

    public boolean isRewriting() {
        return rewrite != null;
    }

    /** Returns whether it did anything. */
    public boolean step(StoreSnapshot snapshot) throws IOException {
        boolean isShortOfSpace = gauge.space(snapshot.flushedAddress()) != Store.Space.ENOUGH;
        boolean surveyed = surveyIfDue(snapshot, isShortOfSpace);
        try {
            if (kept.release(snapshot.nowMillis()) instanceof FileUsage usage) {
                surveyOrder.addFirst(usage.outdated());
            }
            long blanked = budgetBytes > 0 ? blanker.step() : 0;
            budgetBytes -= blanked;
            return stepRewrite(snapshot, isShortOfSpace) || surveyed || blanked > 0;
        } catch (DiskFullException | DamagedRunException e) {
            LOG.warn("Rewriting is put off: {}", e.getMessage());
            abandonRewrite();
            chooseAtMillis = snapshot.nowMillis() + RETRY_MILLIS;
            return false;
        }
    }

    private void abandonRewrite() throws IOException {
        if (rewrite != null) {
            rewrite.abandon();
        }
        rewrite = null;
        chosen.forEach(usage -> surveyOrder.addFirst(usage.outdated()));
        chosen.clear();
        toCheckBeforeRewrite.clear();
    }

    private boolean surveyIfDue(StoreSnapshot snapshot, boolean isShortOfSpace) throws IOException {
        long unlocatedDeadBytes = fileBytes - locatedDeadBytes - snapshot.retainedBytes();
        long tolerated = isShortOfSpace
                ? snapshot.retainedBytes() / 64
                : Math.max(Math.min(NEGLIGIBLE_BYTES, config.segmentBytes() / 8), snapshot.retainedBytes() / 8);
        if (gauge.space(snapshot.flushedAddress()) == Store.Space.FULL) {
            // Consumer groups go on writing, and what they have overwritten must come back before their room runs out.
            tolerated = Math.min(tolerated, config.segmentBytes() / 4);
        }
        if (unlocatedDeadBytes <= tolerated) {
            return false;
        }
        FileUsage next = nextToSurvey(snapshot, isShortOfSpace ? LEAST_REST_MILLIS : restBetweenSurveys());
        if (next == null) {
            // They may be in the segment that is being written, unless that is younger than the files' rests.
            if (isShortOfSpace || snapshot.nowMillis() >= newestSegmentMillis + MOST_REST_MILLIS) {
                log.requestCloseIfMostlyDead(unlocatedDeadBytes);
            }
            return false;
        }
        surveyOrder.addLast(next);
        if (isShortOfSpace || !next.skipsTurn(snapshot)) {
            survey(next, snapshot);
        }
        return true;
    }

    /** Where data is short-lived, every file is always due. The surveys' cost would then grow as the square of the rate. */
    private long restBetweenSurveys() {
        return Math.clamp(fileBytes / SURVEYED_BYTES_PER_MILLI, LEAST_REST_MILLIS, MOST_REST_MILLIS);
    }

    private @Nullable FileUsage nextToSurvey(StoreSnapshot snapshot, long restMillis) {
        passOverUpToDate(snapshot);
        if (!surveyOrder.isEmpty() && surveyOrder.getFirst().isWorthSurveying(snapshot, restMillis)) {
            return surveyOrder.getFirst();
        }
        return unsurveyed.isEmpty() ? null : unsurveyed.getFirst();
    }

    /** A file that has skipped its turn waits behind those that had theirs. If all are up to date, it goes round only once. */
    private void passOverUpToDate(StoreSnapshot snapshot) {
        if (allUpToDateAtDeaths == snapshot.deaths()) {
            return;
        }
        for (int left = surveyOrder.size(); left > 0; left--) {
            if (!surveyOrder.getFirst().isUpToDate(snapshot)) {
                return;
            }
            surveyOrder.addLast(surveyOrder.getFirst());
        }
        allUpToDateAtDeaths = snapshot.deaths();
    }

    private void survey(FileUsage usage, StoreSnapshot snapshot) throws IOException {
        unsurveyed.remove(usage);
        if (!usage.isUpToDate(snapshot) || usage.file.isDamaged()) {
            long liveBefore = usage.liveBatchBytes();
            contents.read(usage.file, entries -> usage.survey(entries.filter(isRetained), snapshot));
            locatedDeadBytes += liveBefore - usage.liveBatchBytes();
        }
        if (contents.mayHideBatches(usage.file)) {
            keep(usage, null, snapshot);
        } else if (usage.liveBytes() == 0) {
            retire(usage);
        }
    }

    private void keep(FileUsage usage, @Nullable IndexEntry obstacle, StoreSnapshot snapshot) throws IOException {
        kept.keep(usage, obstacle, snapshot.nowMillis());
        if (usage.isDeleted != null) {
            blanker.request(usage.file, blanker.findDead(usage.file, usage.isDeleted));
        }
        surveyOrder.remove(usage);
        chosen.remove(usage);
    }

    private boolean stepRewrite(StoreSnapshot snapshot, boolean isShortOfSpace) throws IOException {
        if (!toCheckBeforeRewrite.isEmpty()) {
            survey(toCheckBeforeRewrite.remove(), snapshot);
        } else if (chosen.isEmpty()) {
            return snapshot.nowMillis() >= chooseAtMillis && choose(snapshot, isShortOfSpace);
        } else if (rewrite == null) {
            rewrite = rewrites.begin(List.copyOf(chosen));
        } else if (budgetBytes > 0 || isShortOfSpace) {
            long copiedBytes = rewrite.step();
            budgetBytes = Math.max(budgetBytes - copiedBytes, -config.segmentBytes());
            if (copiedBytes == 0) {
                finish(rewrite, snapshot);
            }
        } else {
            return false;
        }
        return true;
    }

    private boolean choose(StoreSnapshot snapshot, boolean isShortOfSpace) {
        chosen.addAll(policy.choose(
                notKept(settled.values()), notKept(condemned), snapshot, isShortOfSpace, gauge.roomBytes()));
        chosen.forEach(surveyOrder::remove);
        chosen.forEach(unsurveyed::remove);
        toCheckBeforeRewrite.addAll(chosen);
        // Choosing looks at every file, so the more there are, the longer it rests after finding nothing.
        long restMillis = 1 + (isShortOfSpace ? 0 : settled.size() / FILES_PER_MILLI_OF_REST);
        chooseAtMillis = snapshot.nowMillis() + (chosen.isEmpty() ? restMillis : 0);
        return !chosen.isEmpty();
    }

    private List<FileUsage> notKept(Collection<FileUsage> usages) {
        return usages.stream().filter(usage -> !kept.contains(usage)).toList();
    }

    private void finish(SegmentRewrite done, StoreSnapshot snapshot) throws IOException {
        if (!done.isComplete()) {
            for (FileUsage input : done.inputs()) {
                if (done.mustKeep(input)) {
                    keep(input, done.obstacleIn(input), snapshot);
                }
            }
            abandonRewrite();
            return;
        }
        List<DataFile> outputs = done.publish();
        rewrite = null;
        done.inputs().forEach(this::retire);
        for (DataFile file : outputs) {
            admit(file, snapshot);
            fileBytes += file.length();
        }
    }

    private void retire(FileUsage usage) {
        DataFile file = usage.file;

        retirer.retire(file);
        blanker.forget(file);
        settled.remove(file);
        surveyOrder.remove(usage);
        chosen.remove(usage);
        condemned.remove(usage);

        fileBytes -= file.length();
        locatedDeadBytes -= file.length() - usage.liveBatchBytes();
    }
}
