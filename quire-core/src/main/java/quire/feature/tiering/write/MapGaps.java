package quire.feature.tiering.write;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import quire.feature.tiering.object.Extent;
import quire.model.metadata.Topic;
import quire.partition.Partition;

/** Finds the pieces whose first evicted offsets a map lacks. Only a {@link MapRebuild} leaves such a gap, and only at a piece's start. */
final class MapGaps {
    private final LeaderTerm term;
    private final Long2LongMap unlistedStarts = new Long2LongRBTreeMap();

    /** It visits every piece, so it isn't for the engine thread. */
    MapGaps(LeaderTerm term) {
        this.term = term;
        for (Partition piece : term.state.partitions()) {
            long start = piece.startOffset();
            if (piece.hasEvicted()) {
                unlistedStarts.put(piece.id(), start);
            }
        }
    }

    void onListed(Extent extent) {
        long id = extent.piece().pieceId();
        long start = unlistedStarts.getOrDefault(id, -1);
        if (extent.span().baseOffset() <= start && start < extent.span().endOffset()) {
            unlistedStarts.remove(id);
        }
    }

    int count() {
        return unlistedStarts.size();
    }

    void requireNone() {
        if (count() > 0) {
            long id = unlistedStarts.keySet().iterator().nextLong();
            throw new MapDamagedException("no object has offset %d of %s"
                    .formatted(
                            unlistedStarts.get(id),
                            term.service.node.cluster().catalog().topicOfPartition(id) instanceof Topic topic
                                    ? topic.name() + "-" + topic.indexOf(id)
                                    : "a deleted topic"));
        }
    }
}
