package quire.broker.retention;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import quire.broker.Outcome;
import quire.broker.replica.ControlLog;
import quire.broker.replica.LocalJournal;
import quire.broker.scheduling.MaintenanceQueue;
import quire.model.JournalRow;
import quire.model.Network;
import quire.model.Payload;
import quire.model.PieceIds;
import quire.model.SealedPiece;
import quire.partition.Partition;
import quire.protocol.TrimMessage.FreePieces;
import quire.protocol.TrimMessage.ListedPiece;
import quire.protocol.TrimMessage.LocateTrims;
import quire.protocol.TrimMessage.PiecesFreed;
import quire.protocol.TrimMessage.TrimLocation;
import quire.protocol.TrimMessage.TrimQuery;
import quire.protocol.TrimMessage.TrimsLocated;

/** A leader's part in trimming the sealed pieces of its journal. It decides nothing: it finds batches, and frees what it is told to. */
final class SealedPieceTrimmer {
    private record Search(TrimQuery query, Partition piece, TrimPoint point) {}

    private final LocalJournal journal;
    private final Network network;
    private final MaintenanceQueue maintenance;
    private final Executor engine;

    SealedPieceTrimmer(LocalJournal journal, Network network, MaintenanceQueue maintenance, Executor engine) {
        this.journal = journal;
        this.network = network;
        this.maintenance = maintenance;
        this.engine = engine;
    }

    /** It says nothing of a piece that isn't here, since this node may have been deposed before that came. */
    void locate(int from, LocateTrims question) {
        long now = journal.clock().nowMillis();
        List<Search> searches = new ArrayList<>();
        for (TrimQuery query : question.queries()) {
            if (held(query.partitionId(), query.number()) instanceof Partition piece
                    && piece.piece().sealed()
                    && piece.nextOffset() == query.endOffset()) {
                var limits = new RetentionLimits(query.maxAgeMillis(), query.keptBytes());
                searches.add(
                        new Search(query, piece, TrimPoint.by(journal.replica(), piece, query.offset(), limits, now)));
            }
        }
        if (!searches.isEmpty()) {
            maintenance.offer(List.of(this, question.asker()), () -> {
                var answer = new TrimsLocated(question.asker(), question.askedAtMillis(), search(searches, now));
                engine.execute(() -> network.send(from, answer));
            });
        }
    }

    /** Blocks on the disk. */
    private List<TrimLocation> search(List<Search> searches, long nowMillis) {
        List<TrimLocation> found = new ArrayList<>();
        for (Search search : searches) {
            try {
                Payload.Trim trim = search.point().locate(journal.replica());
                if (journal.replica().state().partition(trim.partitionId()) == search.piece()) {
                    found.add(new TrimLocation(
                            search.query(),
                            trim.startOffset(),
                            search.point().everything().bytesBefore() - trim.bytesBefore(),
                            nowMillis - trim.oldestMillis(),
                            trim.startEpoch()));
                }
            } catch (IOException damaged) {
                // The store has reported it for repair, and the question will come again.
            }
        }
        return found;
    }

    void free(int from, FreePieces request, ControlLog log) {
        List<JournalRow> journals = journal.topology().journals();
        // An accepted loss may have undone the trims of an earlier epoch. If not, the present leader asks again.
        if (request.asker() >= journals.size()
                || request.askerEpoch() < journals.get(request.asker()).epoch()) {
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

    private @Nullable Partition held(long partitionId, int number) {
        return journal.replica().state().partition(PieceIds.of(partitionId, number)) instanceof Partition piece
                        && piece.piece().number() == number
                ? piece
                : null;
    }
}
