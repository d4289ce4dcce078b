package quire.storage.logstore;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.storage.StoreConfig;
import quire.storage.StoreStats;
import quire.storage.StoreThreads;
import quire.storage.checkpoint.CheckpointFiles;
import quire.storage.checkpoint.CheckpointWriter;
import quire.storage.checkpoint.Checkpointer;
import quire.storage.checkpoint.DiskRecovery;
import quire.storage.disk.Disk;
import quire.storage.disk.ReservedSpaceDisk;
import quire.storage.disk.RestoredMark;
import quire.storage.index.IndexEntry;
import quire.storage.index.IndexRun;
import quire.storage.index.RunIndex;
import quire.storage.integrity.HoleAudit;
import quire.storage.integrity.IndexRebuild;
import quire.storage.integrity.ScrubPosition;
import quire.storage.integrity.Scrubber;
import quire.storage.log.DamageMarks;
import quire.storage.log.DataFile;
import quire.storage.log.DataFiles;
import quire.storage.log.LogCache;
import quire.storage.log.LogFlusher;
import quire.storage.log.LogRecord;
import quire.storage.log.LogWriter;
import quire.storage.log.RecordReader;
import quire.storage.log.RetiredFiles;
import quire.storage.log.SegmentWriter;
import quire.storage.log.SpareSegments;
import quire.storage.log.TablesOfContents;
import quire.storage.reclaim.BatchBlanker;
import quire.storage.reclaim.FileRetirer;
import quire.storage.reclaim.KeptFiles;
import quire.storage.reclaim.Reclaimer;
import quire.storage.reclaim.RewriteOutput;
import quire.storage.reclaim.SegmentRewrite;
import quire.storage.reclaim.SpaceGauge;
import quire.storage.reclaim.TopicEraser;
import quire.storage.replica.PartitionReader;
import quire.storage.replica.ReplicaContents;
import quire.storage.replica.ReplicaRegistry;
import quire.storage.replica.StoredReplicas;
import quire.storage.runtime.StoreCounters;
import quire.storage.runtime.TaskRunner;
import quire.upgrade.store.ReleasedFormats;

/** Recovers a disk and wires a store's parts together. It only constructs, and hands none of them out. */
final class StoreAssembler {
    private static final Logger LOG = LoggerFactory.getLogger(LogStore.class);

    private final StoreCounters counters = new StoreCounters();
    private final StoreConfig config;
    private final Disk device;
    private final ReservedSpaceDisk disk;
    private final TaskRunner tasks;
    private final DataFiles files;
    private final LogCache cache;
    private final ReplicaRegistry registry;
    private final SpareSegments spares;
    private final RetiredFiles retired;
    private final RunIndex index;
    private final DamageMarks marks;
    private final TablesOfContents contents;
    private final RecordReader records;

    static LogStore open(Disk disk, StoreConfig config, StoreThreads threads, RandomGenerator random)
            throws IOException {
        long startNanos = System.nanoTime();
        DiskRecovery recovery;
        do {
            recovery = new DiskRecovery(
                    disk, config.nodeId(), List.of(threads.flusher(), threads.background()), new ReleasedFormats());
            recovery.identity().requireNode(config.nodeId(), disk);
        } while (recovery.bringBackSetAside());
        recovery.forgetDoubtfulTables();
        return new StoreAssembler(disk, config, threads, recovery).assemble(recovery, random, startNanos);
    }

    /** The store's parts keep this object, so it must not keep the recovery, which holds every state that it loaded. */
    private StoreAssembler(Disk device, StoreConfig config, StoreThreads threads, DiskRecovery recovery) {
        this.config = config;
        this.device = device;
        disk = new ReservedSpaceDisk(
                device,
                config,
                recovery.listing(),
                name -> CheckpointFiles.isCheckpoint(name) || name.endsWith(RunIndex.SUFFIX));
        tasks = new TaskRunner(threads);
        files = recovery.files();
        cache = new LogCache(config.cacheBytes(), recovery.freshAddress());
        registry = new ReplicaRegistry(files);
        spares = new SpareSegments(disk, files, config, recovery.listing());
        retired = new RetiredFiles(disk, spares);
        recovery.orphans().moveTo(retired);
        index = index(recovery);
        marks = new DamageMarks(disk, files, recovery.listing());
        contents = new TablesOfContents(
                disk, counters, files, recovery.listing(), marks, index.health(), key -> registry.replica(key) != null);
        records = new RecordReader(disk, files, cache, counters);
    }

    private RunIndex index(DiskRecovery recovery) {
        return new RunIndex(
                config,
                disk,
                counters,
                registry::isLive,
                run -> retired.add(run.name(), run.length()),
                recovery.health(),
                recovery.runs(),
                recovery.listing().keySet());
    }

    private LogStore assemble(DiskRecovery recovery, RandomGenerator random, long startNanos) throws IOException {
        long lastDiskId = recovery.checkpoint().diskId();
        long diskId = lastDiskId != 0 && recovery.losses().isEmpty() ? lastDiskId : random.nextLong(1, Long.MAX_VALUE);
        long finishedRun = CleanStop.recall(recovery);
        var flusher = new LogFlusher(
                new SegmentWriter(disk, cache, spares, config), files, tasks, counters, cache.endAddress());
        LogWriter log = log(recovery, flusher, random);
        var pair = new CheckpointFiles(disk, config, counters);
        SpaceGauge gauge = new SpaceGauge(config, files, retired, this::otherBytes, pair::stateBytes, disk);
        // The background thread has a generator of its own, since they need not be safe to share.
        Reclaimer reclaimer = reclaimer(log, gauge, new SplittableRandom(random.nextLong()));
        TopicEraser eraser = new TopicEraser(
                disk, files, spares, retired, registry::isLive, log, contents, reclaimer, recovery.listing());
        flusher.beforeEachFlush(eraser::beforeFlush);
        var givenUp = new QuarantineFiles(
                disk, gauge, config.stepBytes(), recovery.listing().keySet());
        Housekeeper housekeeper = housekeeper(recovery, log, gauge, reclaimer, eraser, givenUp);
        StoredReplicas replicas =
                new StoredReplicas(log, cache, files, registry, tasks, random, this::reader, eraser::onBatchWritten);
        recovery.tails().forEach(replicas::adopt);
        Checkpointer checkpointer = checkpointer(pair, log, replicas, diskId);

        checkpointer.goOnFrom(recovery);
        var withholding = new DeferredRecovery(recovery.unreadable(), tasks);
        withholding.openNowOrLater(() -> {
            secure(recovery, checkpointer);
            gauge.measure(recovery.freshAddress(), 0);
        });
        long recoveryMillis = (System.nanoTime() - startNanos) / 1_000_000;
        LOG.info(
                "Recovered {} journal replicas in {} ms, replaying {} KiB of log",
                replicas.all().size(),
                recoveryMillis,
                recovery.replayedBytes() >> 10);
        return new LogStore(
                config,
                disk,
                diskId,
                finishedRun,
                tasks,
                log,
                replicas,
                checkpointer,
                housekeeper,
                gauge,
                eraser,
                givenUp,
                withholding,
                () -> stats(gauge, recoveryMillis),
                number -> files.readsSomeBlock(device, number));
    }

    private void secure(DiskRecovery recovery, Checkpointer checkpointer) throws IOException {
        for (String loss : recovery.losses()) {
            LOG.error("Data was lost from {}: {}. Other replicas will restore it. Check the disk.", disk, loss);
        }
        recovery.secure();
        CleanStop.deleteUnfounded(disk, recovery);
        if (recovery.needsCheckpoint()) {
            checkpointer.checkpointNow();
            recovery.setAside();
        }
        for (DataFile segment : recovery.regained()) {
            LOG.info("Took back the sound records in {} that release 0.2.0 had called damaged", segment);
        }
        if (recovery.isUpgrade()) {
            LOG.info(
                    "Upgraded {} from storage format {}",
                    disk,
                    recovery.checkpoint().identity().formatVersion());
        }
        if (RestoredMark.isIn(recovery.listing())) {
            RestoredMark.remove(disk);
        }
    }

    private LogWriter log(DiskRecovery recovery, LogFlusher flusher, RandomGenerator random) {
        long markedAddress = recovery.needsCheckpoint()
                ? recovery.freshAddress()
                : recovery.checkpoint().logAddress();
        return new LogWriter(
                cache, flusher, files, tasks, config.segmentBytes(), recovery.identity(), markedAddress, random);
    }

    private PartitionReader reader(ReplicaContents replica) {
        return new PartitionReader(replica, records, index, files, registry, range -> {
            counters.damagedRanges.increment();
            tasks.onEngine(() -> {
                if (!replica.isDropped()) {
                    tasks.damaged(replica.journal(), range);
                }
            });
        });
    }

    private Checkpointer checkpointer(CheckpointFiles pair, LogWriter log, StoredReplicas replicas, long diskId) {
        var writer = new CheckpointWriter(pair, files, index, retired, log, replicas.all(), diskId, config);
        return new Checkpointer(writer, pair, log, retired, tasks, config);
    }

    private Reclaimer reclaimer(LogWriter log, SpaceGauge gauge, RandomGenerator random) {
        SegmentRewrite.Factory rewrites = inputs -> {
            var output = new RewriteOutput(disk, files, contents, index, counters, config, log.identity(), random);
            return new SegmentRewrite(
                    inputs, contents, registry::isRetained, records, this::recordServedFor, output, config.stepBytes());
        };
        var retirer = new FileRetirer(files, contents, marks, retired, index, disk, config);
        var kept = new KeptFiles(contents, marks, registry::isLive, records, this::recordServedFor);
        var blanker = new BatchBlanker(disk, contents, retired, registry::isLive, config);
        return new Reclaimer(
                config, files, registry::isRetained, rewrites, retirer, contents, kept, blanker, gauge, log);
    }

    private @Nullable LogRecord recordServedFor(IndexEntry batch) throws IOException {
        ReplicaContents replica = registry.replica(batch.replica());
        return replica == null ? null : reader(replica).recordServedFor(batch);
    }

    private boolean isInGap(IndexEntry batch) {
        return files.holding(batch.address()) instanceof DataFile file && contents.isInGap(file, batch.address());
    }

    private Housekeeper housekeeper(
            DiskRecovery recovery,
            LogWriter log,
            SpaceGauge gauge,
            Reclaimer reclaimer,
            TopicEraser eraser,
            QuarantineFiles givenUp)
            throws IOException {
        var rebuild = new IndexRebuild(index, disk, files, registry::isLive, contents);
        var audit = new HoleAudit(index.health(), registry, config, this::reader, this::isInGap);
        var scrubber = new Scrubber(disk, files, index, counters, config, new ScrubPosition(disk, recovery.listing()));
        List<Housekeeper.Job> jobs = List.of(
                eraser::step,
                snapshot -> givenUp.step(snapshot, rebuild),
                _ -> index.step(gauge.roomBytes() / 2),
                rebuild::step,
                snapshot -> !rebuild.isBehind() && audit.step(snapshot));
        return new Housekeeper(tasks, log, contents, gauge, spares, reclaimer, scrubber, jobs);
    }

    private long otherBytes() {
        return index.runs().stream().mapToLong(IndexRun::length).sum() + contents.bytes() + spares.bytes();
    }

    private StoreStats stats(SpaceGauge gauge, long recoveryMillis) {
        return new StoreStats(
                counters.flushLatency.snapshot(),
                counters.logBytes.sum(),
                counters.rewrittenBytes.sum(),
                counters.indexBytes.sum(),
                counters.readBytes.sum(),
                counters.damagedRanges.sum(),
                gauge.usedBytes(),
                gauge.freeBytes(),
                files.count() + index.runs().size(),
                recoveryMillis);
    }
}
