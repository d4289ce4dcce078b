package quire.feature.tiering.backup;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import quire.feature.producers.SavedProducers;
import quire.feature.tiering.backup.BackupFolder.Found;
import quire.feature.tiering.backup.RestoreMessage.BackupLoaded;
import quire.feature.tiering.backup.RestoreMessage.LostSpan;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.state.TierEntry;
import quire.feature.tiering.state.Tiers;
import quire.model.Outcome;
import quire.model.entry.Payload;
import quire.model.entry.SavedPiece;
import quire.model.metadata.CommitFloor;
import quire.model.metadata.Restoration;
import quire.model.metadata.Topic;
import quire.partition.JournalState;
import quire.partition.Partition;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.NodeContext;

/** Commits a journal's backup to the empty journal of the same number. Its entries do nothing a second time, so any leader may do it again. */
record BackupLoader(NodeContext node, JournalContext journal, ControlLog log) {
    private static final int EXTENTS_PER_ENTRY = 4096;
    private static final int BYTES_PER_ENTRY = 256 << 10;

    /** Empty if this node couldn't, and the question should be put again. Without the restored topics, it would delete their pieces. */
    CompletableFuture<Optional<BackupLoaded>> load(RestoreMessage.LoadBackup request) {
        long callId = request.id();
        return node.barrier()
                .sync()
                .thenCompose(isCurrent ->
                        isCurrent && node.cluster().restoration().isUnderWay()
                                ? find(node.cluster().restoration(), request.backup())
                                        .thenComposeAsync(found -> commit(found, request.lost(), callId), node.engine())
                                : completedFuture(Optional.empty()))
                .exceptionally(failure ->
                        Optional.of(new BackupLoaded(callId, Failures.describe(failure), CommitFloor.NONE, 0, 0)));
    }

    private CompletableFuture<Optional<Found<Manifest>>> find(Restoration restoration, String wanted) {
        BucketService bucket = node.service(BucketService.class);
        Restoration.Source source = restoration.sources().getFirst();
        var folder = BackupFolder.ofJournal(
                bucket, bucket.bucket().under(source.prefix()), source.clusterId(), journal.id());
        return folder.list()
                .thenCompose(names -> folder.readFirst(
                        names.stream()
                                .filter(name -> name.text().equals(wanted))
                                .toList(),
                        Manifest::read));
    }

    private CompletableFuture<Optional<BackupLoaded>> commit(
            Optional<Found<Manifest>> found, List<LostSpan> lost, long callId) {
        // The restore has read it, so a listing that lacks it is wrong.
        if (found.isEmpty() || !log.isOpen() || !node.cluster().restoration().isUnderWay()) {
            return completedFuture(Optional.empty());
        }
        BackupName name = found.get().name();
        Manifest manifest = without(lost, found.get().contents());
        var loaded = new BackupLoaded(
                callId,
                "",
                new CommitFloor((int) name.epoch(), name.position()),
                manifest.completeMillis(),
                manifest.pieces().stream()
                        .mapToLong(piece -> piece.extent().retainedBytes())
                        .sum());
        if (journal.replica().state().machine(Tiers.TYPE).map().version() > 0) {
            return completedFuture(Optional.of(
                    holdsAllOf(manifest)
                            ? loaded
                            : new BackupLoaded(
                                    callId,
                                    "an earlier try has loaded an older one; begin again with a new cluster",
                                    CommitFloor.NONE,
                                    0,
                                    0)));
        }
        journal.raiseClockTo(name.steadyMillis() + 1);
        entriesOf(withUnknownProducers(manifest), journal.replica().state()).forEach(log::appendControl);
        return log.appendControl(manifest.tiers())
                .thenApply(outcome -> Optional.of(loaded).filter(_ -> outcome == Outcome.OK));
    }

    private Manifest without(List<LostSpan> lost, Manifest manifest) {
        Map<Long, List<LostSpan>> byPiece = lost.stream()
                .sorted(Comparator.comparingLong(LostSpan::from))
                .collect(Collectors.groupingBy(LostSpan::pieceId));
        List<SavedPiece> pieces = manifest.pieces().stream()
                .map(saved -> byPiece.get(saved.id()) instanceof List<LostSpan> spans
                        ? IntactStretch.longestOf(saved, spans).cut(saved, !isShard(saved))
                        : saved)
                .toList();
        return manifest.withPieces(pieces, manifest.completeMillis());
    }

    private Manifest withUnknownProducers(Manifest manifest) {
        return node.cluster().versions().allows(3)
                ? manifest.withPieces(
                        manifest.pieces().stream()
                                .map(SavedProducers::asRestored)
                                .toList(),
                        manifest.completeMillis())
                : manifest;
    }

    private boolean isShard(SavedPiece saved) {
        return node.cluster().catalog().topic(Topic.numberOf(saved.id())) instanceof Topic topic
                && topic.name().equals(Topic.GROUPS);
    }

    private boolean holdsAllOf(Manifest manifest) {
        return manifest.pieces().stream()
                .allMatch(saved -> !(journal.replica().state().partition(saved.id()) instanceof Partition held)
                        || held.nextOffset() >= saved.extent().endOffset());
    }

    /** All but the last, which gives the map its runs and so marks the journal as loaded. */
    static List<Payload> entriesOf(Manifest manifest, JournalState state) {
        Map<PieceKey, SavedPiece> pieces = Manifest.byKey(manifest.pieces());
        Stream<List<Extent>> copied = manifest.copies().stream()
                .flatMap(object -> object.extents().stream())
                .filter(extent -> pieces.get(extent.piece()) instanceof SavedPiece piece
                        && extent.span().endOffset() > piece.extent().startOffset()
                        && extent.span().endOffset() <= piece.extent().endOffset())
                .sorted(Extent.ORDER)
                .gather(Gatherers.windowFixed(EXTENTS_PER_ENTRY));
        List<Payload> entries = new ArrayList<>();
        Stream.concat(manifest.recent().stream(), copied)
                .forEachOrdered(extents -> entries.add(new TierEntry.RestoredExtents(
                        entries.size(), entries.size() >= manifest.recent().size(), TierEntry.Tiered.of(extents))));
        List<SavedPiece> some = new ArrayList<>();
        int bytes = 0;
        for (SavedPiece piece : manifest.pieces()) {
            some.add(piece);
            bytes += piece.sizeBytes();
            if (bytes >= BYTES_PER_ENTRY
                    || piece.id() == manifest.pieces().getLast().id()) {
                entries.add(new Payload.RestorePieces(List.copyOf(some)));
                some.clear();
                bytes = 0;
            }
        }
        manifest.entries().forEach(saved -> entries.add(state.entryFromBackup(saved)));
        return entries;
    }
}
