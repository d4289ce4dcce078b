package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;
import static quire.model.WatchedFuture.failedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.bucket.PrefixOwner;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Span;
import quire.model.PieceIds;
import quire.model.WatchedFuture;
import quire.model.entry.Payload;
import quire.model.metadata.Topic;
import quire.partition.Partition;

/**
 * After an accepted loss, a journal may retain evicted messages that the lost entries had let expire or deleted, and whose objects are
 * gone for good. Nobody could put those back, so they become a gap, like the other lost messages. That is done only until an operator
 * resumes deletion, since whatever still lies before such a gap stays in the bucket until then.
 */
record LostStarts(LeaderTerm term) {
    private static final Logger LOG = LoggerFactory.getLogger(LostStarts.class);
    private static final int PIECES_AT_ONCE = 1024;

    /** Any thread may ask. */
    boolean arePossible() {
        return term.lossEpochAtStart > 0
                && term.service.node.cluster().acceptedLosses().holdsDeletions();
    }

    /** The lost entries can't have deleted what was written after them. Any thread may ask. */
    boolean precedesLoss(Partition piece) {
        return piece.lastEpoch() - piece.piece().epochShift() < term.lossEpochAtStart;
    }

    /** @param needed by the map, for evicted messages. It is emptied of those that the bucket lists */
    CompletableFuture<Boolean> isAnyGone(Set<ObjectName> needed) {
        var isGone = new AtomicBoolean();
        return FolderListing.forEachPage(term, _ -> true, page -> {
                    page.forEach(found -> needed.remove(found.name()));
                    return completedFuture(null);
                })
                .thenCompose(_ -> term.forEach(
                        needed,
                        object -> isGone.get()
                                ? completedFuture(null)
                                : term.bucket
                                        .bucket()
                                        .get(object.key(), 0, 1)
                                        .thenRun(() -> {})
                                        .exceptionallyCompose(failure -> {
                                            isGone.set(Failures.confirmsAbsence(failure));
                                            return isGone.get() ? completedFuture(null) : failedFuture(failure);
                                        })))
                .thenApply(_ -> isGone.get());
    }

    /**
     * @param chains what the bucket has of each piece, up to its local start
     * @param unchained the local starts of those of which it has nothing
     */
    CompletableFuture<Void> giveUpAllBefore(Map<PieceKey, List<Extent>> chains, Map<PieceKey, Long> unchained) {
        List<PieceKey> pieces = Stream.concat(chains.keySet().stream(), unchained.keySet().stream())
                .toList();
        return PrefixOwner.owners(term.bucket.bucket())
                .thenAccept(owners -> {
                    if (owners.isEmpty()) {
                        throw new MapDamagedException("the bucket doesn't list even the cluster's own mark");
                    }
                })
                .thenCompose(_ -> term.forEach(
                        pieces.stream()
                                .gather(Gatherers.windowFixed(PIECES_AT_ONCE))
                                .toList(),
                        some -> completedFuture(some)
                                .thenComposeAsync(
                                        _ -> commit(some.stream()
                                                .flatMap(key -> Stream.ofNullable(trimOf(key, chains, unchained)))
                                                .toList()),
                                        term.engine)));
    }

    private Payload.@Nullable Trim trimOf(
            PieceKey key, Map<PieceKey, List<Extent>> chains, Map<PieceKey, Long> unchained) {
        if (!(key.in(term.state) instanceof Partition piece)) {
            return null;
        }
        if (chains.get(key) instanceof List<Extent> chain) {
            Span first = chain.getFirst().span();
            return first.baseOffset() > piece.startOffset()
                    ? new Payload.Trim(
                            piece.id(),
                            first.baseOffset(),
                            first.bytesBefore(),
                            first.firstMillis(),
                            first.firstEpoch())
                    : null;
        }
        if (!piece.hasEvicted() || piece.localStart() != unchained.getOrDefault(key, -1L)) {
            return null;
        }
        // The epoch of the last evicted message is the lowest that the next can have.
        int epoch = Math.max(
                piece.asSealedPiece(term.journal.id()).startEpoch(),
                term.tiers().endOf(piece.id()).evicted().lastEpoch());
        return new Payload.Trim(
                piece.id(), piece.localStart(), piece.bytesEver() - piece.localBytes(), piece.oldestMillis(), epoch);
    }

    private CompletableFuture<Void> commit(List<Payload.Trim> trims) {
        if (trims.isEmpty()) {
            return completedFuture(null);
        }
        List<Payload.Hole> holes = new ArrayList<>();
        for (Payload.Trim trim : trims) {
            long id = trim.partitionId();
            if (term.state.partition(id) instanceof Partition held
                    && held.startOffset() < trim.startOffset()
                    && term.service.node.cluster().catalog().topicOfPartition(PieceIds.partitionOf(id))
                            instanceof Topic topic) {
                LOG.warn(
                        "Giving up offsets {} to {} of {}-{}: a loss has been accepted, and no object has the last of them",
                        held.startOffset(),
                        trim.startOffset() - 1,
                        topic.name(),
                        topic.indexOf(PieceIds.partitionOf(id)));
                if (!topic.name().equals(Topic.GROUPS)) {
                    holes.add(held.holeBefore(trim, term.journal.id()));
                }
            }
        }
        // Each piece heeds one of the two trims, by whether it is sealed.
        return WatchedFuture.allOf(
                term.commit(new Payload.RecordHoles(holes)),
                term.commit(new Payload.Trims(trims)),
                term.commit(new Payload.TrimSealed(trims)));
    }
}
