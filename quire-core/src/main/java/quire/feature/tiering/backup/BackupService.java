package quire.feature.tiering.backup;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.write.Slots;
import quire.feature.tiering.write.UploadService;
import quire.model.metadata.Catalog;
import quire.model.metadata.Restoration;
import quire.model.metadata.Topology;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.NodeService;

/** Has each journal's leader make its backups, and keeps the objects that they need from being deleted. */
public final class BackupService implements NodeService {
    /** Each backup holds an object in memory. */
    final Slots slots;

    private final NodeContext node;
    private final BucketService bucket;
    private final @Nullable PeriodMarker periodMarker;
    private final AtomicLong sequence = new AtomicLong();

    /** Null unless it falls to this node to save the catalog, since journal 0 has no leader or doesn't exist yet. */
    private @Nullable CatalogBackups standIn;

    BackupService(NodeContext node) {
        this.node = node;
        this.bucket = node.service(BucketService.class);
        this.slots = new Slots(2, node.engine());
        this.periodMarker = isOn() ? new PeriodMarker(node) : null;
        if (isOn()) {
            node.service(UploadService.class)
                    .keepRetiredFrom(journal -> node.part(journal, BackupPart.class) instanceof BackupPart part
                            ? part.oldestKeptPosition()
                            : 0);
            node.service(UploadService.class)
                    .keepExpiredFrom(journal ->
                            node.part(journal, BackupPart.class) instanceof BackupPart part ? part.savedPosition() : 0);
            node.service(UploadService.class)
                    .holdPassesWhile(journal ->
                            node.part(journal, BackupPart.class) instanceof BackupPart part && part.holdsPasses());
        }
    }

    private boolean isOn() {
        return bucket.isSet() && bucket.settings().backupMillis() > 0;
    }

    @Override
    public @Nullable JournalPart createPart(JournalContext journal) {
        return isOn() ? new BackupPart(node, journal, sequence) : null;
    }

    @Override
    public void tick() {
        if (periodMarker != null) {
            periodMarker.tick();
        }
        if (!isOn() || !standsIn()) {
            if (standIn != null) {
                standIn.retire();
                standIn = null;
            }
            return;
        }
        if (standIn == null) {
            standIn = CatalogBackups.standingIn(node);
        }
        standIn.tick();
    }

    private boolean standsIn() {
        Topology topology = node.cluster().topology();
        return (topology.journals().isEmpty()
                        ? hasHadTenants()
                        : !topology.journal(0).hasLeader())
                && !node.cluster().audit().routesInDoubt()
                && topology.nodes().values().stream()
                        .filter(each -> each.isRunning() && bucket.hasUsualKey(each.id()))
                        .limit(1)
                        .anyMatch(first -> first.member().equals(node.config().self()));
    }

    /** A cluster that hasn't saves nothing, since it may be waiting to be restored into. */
    private boolean hasHadTenants() {
        Catalog catalog = node.cluster().catalog();
        return catalog.deletions() > 0
                || !catalog.tenants().rows().isEmpty()
                || !catalog.tenants().aclRows().isEmpty()
                || !catalog.groups().rows().isEmpty();
    }

    /**
     * Any thread may call it.
     *
     * @param acceptsMissing whether it goes on though messages from before the time that it states may be missing
     */
    public Restore restore(OperatorErrand errand, String prefix, OptionalLong asOfMillis, boolean acceptsMissing) {
        return new Restore(node, errand, prefix, asOfMillis, acceptsMissing);
    }

    /** Takes one step of a {@link TakeOver}, and returns whether that was the last. */
    public boolean takeOver(OperatorErrand errand, boolean isSaidToBeStopped) {
        return new TakeOver(node, bucket, errand, isSaidToBeStopped).step();
    }

    /** The age of the oldest change that this node has yet to save. For the engine thread. */
    public long lagMillis() {
        return slowest().map(BackupRhythm::lagMillis).orElse(0L);
    }

    private Optional<BackupRhythm> slowest() {
        return Stream.concat(
                        node.parts(BackupPart.class).stream().flatMap(BackupPart::rhythms),
                        Stream.ofNullable(standIn).map(CatalogBackups::rhythm))
                .max(Comparator.comparingLong(BackupRhythm::lagMillis));
    }

    @Override
    public List<String> reasonsNotReady() {
        return node.cluster().restoration().isUnderWay()
                ? List.of("the cluster is being restored; if `quire restore` has stopped, run it again")
                : List.of();
    }

    @Override
    public List<String> warnings() {
        return Stream.concat(overdue().stream(), borrowedPrefixes().stream()).toList();
    }

    private Optional<String> borrowedPrefixes() {
        Restoration restoration = node.cluster().restoration();
        return restoration.sources().stream()
                .findFirst()
                .filter(_ -> !restoration.ownsSources() && !restoration.isUnderWay())
                .map(source ->
                        "erases nothing under the prefix '%s', from which the cluster was restored; once the old cluster is gone for good, and this is the one to keep, run `quire tier take-over`"
                                .formatted(source.prefix()));
    }

    private Optional<String> overdue() {
        return slowest()
                .filter(rhythm ->
                        rhythm.lagMillis() > BackupTimes.of(bucket.settings()).overdueMillis())
                .map(rhythm -> "has changes that no backup has had for %d s%s"
                        .formatted(
                                rhythm.lagMillis() / 1000, rhythm.trouble().isEmpty() ? "" : ": " + rhythm.trouble()));
    }
}
