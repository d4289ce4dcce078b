package quire.feature.tiering.status;

import static quire.model.WatchedFuture.completedFuture;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.backup.BackupPart;
import quire.feature.tiering.backup.BackupService;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.BucketTraffic;
import quire.feature.tiering.read.TierReader;
import quire.feature.tiering.read.TierVerifier;
import quire.feature.tiering.write.UploadService;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.metadata.Restoration;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.NodeService;

/** Sums up the parts of tiering for operators, and works out how long the disk would last without the bucket. */
public final class TierInspector implements NodeService {
    /** The rate of writes is an average over about this long. */
    private static final int AVERAGE_TICKS = 300 * Ticks.PER_SECOND;

    private static final long LEAST_OVERDUE_MILLIS = 30_000;

    private final class Part implements JournalPart {
        final JournalContext journal;

        Part(JournalContext journal) {
            this.journal = journal;
        }

        @Override
        public void onApplied(Entry entry) {
            if (entry.payload() instanceof Payload.Batch batch) {
                recentBytes += batch.bytes().length();
            }
        }
    }

    private final NodeContext node;
    private final BucketService bucket;
    private double recentBytes;
    private double recentTicks;

    public TierInspector(NodeContext node) {
        this.node = node;
        this.bucket = node.service(BucketService.class);
    }

    @Override
    public @Nullable JournalPart createPart(JournalContext journal) {
        return bucket.isSet() ? new Part(journal) : null;
    }

    @Override
    public void tick() {
        recentBytes -= recentBytes / AVERAGE_TICKS;
        recentTicks += 1 - recentTicks / AVERAGE_TICKS;
    }

    /** Empty if neither the node nor, as far as it knows, its cluster has a bucket. Any thread may call it. */
    public CompletableFuture<Optional<TierStatus>> status() {
        return bucket.isSet() || bucket.isMissing()
                ? WatchedFuture.supplyAsync(() -> Optional.of(describe()), node.engine())
                : completedFuture(Optional.empty());
    }

    private TierStatus describe() {
        UploadService uploads = node.service(UploadService.class);
        TierReader reader = node.service(TierReader.class);
        BackupService backups = node.service(BackupService.class);
        List<UploadService.Progress> led = uploads.progress();
        return new TierStatus(
                node.config().self().node(),
                bucket.trouble().orElse(""),
                led.stream().mapToLong(UploadService.Progress::waitingBytes).sum(),
                waitedMillis(),
                isBehind(),
                led.stream().mapToLong(UploadService.Progress::storedBytes).sum(),
                led.stream().mapToLong(UploadService.Progress::liveBytes).sum(),
                node.parts(Part.class).stream()
                        .filter(part -> part.journal.row().isLedBy(part.journal.self()))
                        .map(part -> part.journal.replica().state())
                        .mapToLong(state -> state.retainedBytes() - state.localBytes())
                        .sum(),
                led.stream().mapToLong(UploadService.Progress::retiredObjects).sum(),
                node.cluster().acceptedLosses().holdsDeletions(),
                backups.lagMillis(),
                diskSecondsLeft(),
                Stream.of(BucketTraffic.Request.values())
                        .collect(Collectors.toMap(kind -> kind, bucket.traffic()::counts)),
                bucket.traffic().damagedReads(),
                reader.failedReads(),
                reader.heapBytes(),
                Stream.of(bucket, this, reader, uploads, backups)
                        .flatMap(service -> service.warnings().stream())
                        .toList(),
                node.cluster().restoration().sources().stream()
                        .map(Restoration.Source::prefix)
                        .toList());
    }

    private long waitedMillis() {
        return node.service(UploadService.class).progress().stream()
                .mapToLong(UploadService.Progress::waitedMillis)
                .max()
                .orElse(0);
    }

    private boolean isBehind() {
        return bucket.isSet()
                && waitedMillis()
                        > Math.max(LEAST_OVERDUE_MILLIS, 2 * bucket.settings().uploadMillis());
    }

    /** Nothing is evicted while the bucket fails, so what it already has makes no room. */
    private @Nullable Long diskSecondsLeft() {
        double bytesPerSecond = recentBytes / Math.max(1, recentTicks) * Ticks.PER_SECOND;

        return bytesPerSecond < 1 ? null : (long) (node.freeBytes() / bytesPerSecond);
    }

    /** Empty if this node has no replica of the journal. Any thread may call it. */
    public CompletableFuture<Optional<TierVerifier.Stretch>> verify(
            int journal, TierVerifier.Cursor from, boolean isQuick) {
        return completedFuture(journal)
                .thenComposeAsync(
                        _ -> node.part(journal, Part.class) instanceof Part part
                                ? verify(part.journal, from, isQuick).thenApply(Optional::of)
                                : completedFuture(Optional.empty()),
                        node.engine());
    }

    private CompletableFuture<TierVerifier.Stretch> verify(
            JournalContext journal, TierVerifier.Cursor from, boolean isQuick) {
        if (from.pieceId() != TierVerifier.Cursor.BACKUPS.pieceId()) {
            return node.service(TierReader.class).verify(journal.replica(), from, isQuick);
        }
        return node.part(journal.id(), BackupPart.class) instanceof BackupPart backups
                ? backups.verify(from, isQuick)
                : completedFuture(new TierVerifier.Stretch(0, 0, List.of(), null));
    }

    @Override
    public List<String> warnings() {
        if (!bucket.isSet() || !(isBehind() || (bucket.trouble().isPresent() && waitedMillis() > 0))) {
            return List.of();
        }
        String outlook = diskSecondsLeft() instanceof Long seconds
                ? String.format(Locale.ROOT, "; at the present rate its disk has room for %.1f hours", seconds / 3600.0)
                : "";
        return List.of("has messages that have waited " + waitedMillis() / 1000 + " s for the bucket" + outlook);
    }
}
