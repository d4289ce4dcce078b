package quire.feature.moves;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import quire.model.PieceIds;
import quire.model.entry.Payload;
import quire.model.metadata.Catalog;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Route;
import quire.partition.Partition;
import quire.spi.ControlLog;
import quire.spi.ReplicaView;

/** Seals the open pieces whose partitions have been routed onwards. The write path has stopped admitting to them already. */
final class PieceSealer {
    private static final int MAX_PER_ENTRY = 2000;

    private final ReplicaView replica;
    private final Catalog catalog;
    private final ClusterState cluster;
    private final LongConsumer beforeSeal;
    private final Set<Long> due = new LinkedHashSet<>();
    private boolean awaitsCommit;

    PieceSealer(ReplicaView replica, ClusterState cluster, LongConsumer beforeSeal) {
        this.beforeSeal = beforeSeal;
        this.replica = replica;
        this.catalog = cluster.catalog();
        this.cluster = cluster;
    }

    void reconsiderAll() {
        due.clear();
        if (catalog.routes().size() > 0) {
            replica.state().partitions().forEach(piece -> reconsider(piece.id()));
        }
    }

    /** The piece or its partition's route has changed. On a follower, either may be the first to do so. */
    void reconsider(long pieceId) {
        if (isDue(pieceId)) {
            due.add(pieceId);
        } else {
            due.remove(pieceId);
        }
    }

    private boolean isDue(long pieceId) {
        return !PieceIds.isAnnex(pieceId)
                && replica.state().partition(pieceId) instanceof Partition held
                && !held.piece().sealed()
                && catalog.routes().get(PieceIds.partitionOf(pieceId)) instanceof Route route
                && route.piece() > held.piece().number();
    }

    void forgetDeleted() {
        due.removeIf(pieceId -> !isDue(pieceId));
    }

    /** The seals from before cluster version 3 say nothing of the journals that their partitions went to. */
    void recordCountIfMissing(ControlLog log) {
        if (!awaitsCommit && JournalCount.isMissing(replica.state(), cluster)) {
            awaitsCommit = true;
            log.appendControl(JournalCount.entryFor(cluster)).thenRun(() -> awaitsCommit = false);
        }
    }

    void act(ControlLog log) {
        if (due.isEmpty() || awaitsCommit) {
            return;
        }
        forgetDeleted();
        List<Long> pieceIds = due.stream().limit(MAX_PER_ENTRY).toList();
        if (!pieceIds.isEmpty()) {
            awaitsCommit = true;
            pieceIds.forEach(beforeSeal::accept);
            log.appendControl(JournalCount.entryFor(cluster));
            log.appendControl(new Payload.SealPieces(pieceIds)).thenRun(() -> awaitsCommit = false);
        }
    }
}
