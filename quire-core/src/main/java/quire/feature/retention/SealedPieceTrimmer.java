package quire.feature.retention;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import quire.feature.retention.TrimMessage.FreePieces;
import quire.feature.retention.TrimMessage.ListedPiece;
import quire.feature.retention.TrimMessage.LocateTrims;
import quire.feature.retention.TrimMessage.PiecesFreed;
import quire.feature.retention.TrimMessage.TrimLocation;
import quire.feature.retention.TrimMessage.TrimQuery;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.state.TierEntry;
import quire.model.Network;
import quire.model.OffsetRange;
import quire.model.Outcome;
import quire.model.PieceIds;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Catalog;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;
import quire.partition.Partition;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.NodeContext;

/** A leader's part in trimming the sealed pieces of its journal. It decides nothing: it finds batches, and frees what it is told to. */
final class SealedPieceTrimmer {
    private final NodeContext node;
    private final JournalContext journal;
    private final Catalog catalog;
    private final Network network;
    private final TrimSearches searches;

    SealedPieceTrimmer(NodeContext node, JournalContext journal, Network network, TrimSearches searches) {
        this.node = node;
        this.journal = journal;
        this.catalog = node.cluster().catalog();
        this.network = network;
        this.searches = searches;
    }

    /** It says nothing of a piece that isn't here, since this node may have been deposed before that came. */
    void locate(int from, LocateTrims question) {
        long now = journal.nowMillis();
        var asker = new TrimSearches.Asker(from, question.asker(), question.askedAtMillis());
        for (TrimQuery query : question.queries()) {
            if (held(query.partitionId(), query.number()) instanceof Partition piece
                    && piece.piece().sealed()
                    && piece.nextOffset() == query.endOffset()
                    && catalog.topicOfPartition(piece.id()) instanceof Topic topic) {
                var limits = new RetentionLimits(query.maxAgeMillis(), query.keptBytes());
                TrimPoint point = TrimPoint.by(journal.replica(), piece, query.offset(), limits, now);
                if (point.needsBucket(journal.replica(), node.evicted())) {
                    searches.addForBucket(
                            query,
                            asker,
                            () -> point.locate(topic.tenant(), journal.replica(), node)
                                    .thenApply(trim -> Optional.ofNullable(describe(query, piece, point, trim, now))));
                } else {
                    searches.add(
                            topic.tenant(),
                            query,
                            asker,
                            () -> describe(query, piece, point, point.locate(journal.replica()), now));
                }
            }
        }
        searches.start();
    }

    private @Nullable TrimLocation describe(
            TrimQuery query, Partition piece, TrimPoint point, Payload.Trim trim, long nowMillis) {
        if (journal.replica().state().partition(trim.partitionId()) != piece) {
            return null;
        }
        return new TrimLocation(
                query,
                trim.startOffset(),
                point.everything().bytesBefore() - trim.bytesBefore(),
                nowMillis - trim.oldestMillis(),
                trim.startEpoch());
    }

    void free(int from, FreePieces request, ControlLog log) {
        List<JournalRow> journals = journal.topology().journals();
        // An accepted loss may have undone the trims of an earlier epoch. If not, the present leader asks again.
        if (request.asker() >= journals.size()
                || request.askerEpoch() < journals.get(request.asker()).epoch()) {
            return;
        }
        // After lost metadata, a piece here may be of another history than the one that lists it.
        if (node.cluster().audit().routesInDoubt()) {
            return;
        }
        List<Payload.Trim> trims = new ArrayList<>();
        List<Long> dropped = new ArrayList<>();
        List<ListedPiece> freed = new ArrayList<>();
        for (ListedPiece listed : request.pieces()) {
            SealedPiece row = listed.row();
            if (held(listed.partitionId(), row.number()) instanceof Partition piece) {
                if (!piece.piece().sealed()) {
                    // An accepted loss has undone its seal, which is about to be made again.
                    continue;
                }
                long end = row.isEmpty() ? piece.nextOffset() : row.startOffset();
                if (row.givenUp() && !journal.isSetAsideWhole(new OffsetRange(piece.id(), 0, end))) {
                    continue;
                }
                if (row.isEmpty()) {
                    dropped.add(piece.id());
                } else if (piece.nextOffset() == row.endOffset()) {
                    long bytesBefore = piece.bytesEver() - row.retainedBytes();
                    trims.add(new Payload.Trim(piece.id(), row.startOffset(), bytesBefore, 0, row.startEpoch()));
                }
            }
            freed.add(listed);
        }
        if (!dropped.isEmpty()) {
            tellBackupsOf(dropped, log);
            log.appendControl(new Payload.DeletePartitions(dropped));
        }
        // Even with no trims: its commit shows that this node still leads, so that a piece that is absent here is
        // really gone.
        log.appendControl(new Payload.TrimSealed(trims)).thenAccept(outcome -> {
            if (outcome == Outcome.OK) {
                network.send(from, new PiecesFreed(request.asker(), freed));
            }
        });
    }

    private void tellBackupsOf(List<Long> dropped, ControlLog log) {
        BucketService bucket = node.service(BucketService.class);
        List<Long> written =
                dropped.stream().filter(id -> !PieceIds.isAnnex(id)).toList();
        if (!written.isEmpty()
                && (bucket.isSet() || bucket.isMissing())
                && node.cluster().versions().allows(4)) {
            log.appendControl(new TierEntry.Dropping(written));
        }
    }

    private @Nullable Partition held(long partitionId, int number) {
        return journal.replica().state().partition(PieceIds.of(partitionId, number)) instanceof Partition piece
                        && piece.piece().number() == number
                ? piece
                : null;
    }
}
