package quire.feature.retention;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.OverdueLetters;
import quire.model.Network;
import quire.model.entry.Payload;
import quire.model.entry.SealedPiece;
import quire.model.metadata.Catalog;
import quire.model.metadata.Topic;
import quire.partition.Partition;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.NodeContext;

/** Keeps retention from taking a message that awaits its dead letter, unless that is stuck and the operator's cap has passed. */
record AwaitedLetters(NodeContext node, JournalContext journal, Network network) {
    /** For a partition that is due. Null if there is nothing to search for. A dying offset may lie in a gap before its first message. */
    @Nullable
    RetentionLimits limitsToTrimBy(Partition open, Topic topic) {
        if (!holdAllOf(open, false)) {
            return RetentionLimits.of(topic, node.cluster().catalog());
        }
        RetentionLimits cap = RetentionLimits.capOf(topic, node.cluster().catalog());
        long oldestMillis = open.piece().oldestRetained() instanceof SealedPiece earlier
                ? earlier.oldestMillis()
                : open.oldestMillis();
        return oldestMillis < cap.oldestKeptMillis(journal.nowMillis()) && !holdAllOf(open, true) ? cap : null;
    }

    private boolean holdAllOf(Partition open, boolean isPastCap) {
        long start = open.firstMessageOffset();
        return OverdueLetters.noteDueBefore(node, journal.id(), open.id(), start + 1, isPastCap) <= start;
    }

    /** Whether a trim that is due may be made. If not, the partition is trimmed up to that message instead, and stays due. */
    boolean allowTrim(LimitCheck.Due<?> due, long startOffset, ControlLog log) {
        long pieceId = due.pieceId();
        Catalog catalog = node.cluster().catalog();
        boolean isPastCap = catalog.topicOfPartition(pieceId) instanceof Topic topic
                && !RetentionLimits.capOf(topic, catalog).keepsMoreThan(due.limits());
        long allowed = OverdueLetters.noteDueBefore(node, journal.id(), pieceId, startOffset, isPastCap);
        if (allowed < startOffset
                && journal.replica().state().partition(pieceId) instanceof Partition open
                && open.firstRetainedOffset() < allowed) {
            trimTo(open, allowed, log);
        }
        return allowed == startOffset;
    }

    private void trimTo(Partition open, long offset, ControlLog log) {
        if (offset <= open.startOffset()) {
            var earlier = new HistoryTrimBatch(journal);
            earlier.trim(open, offset, RetentionLimits.NONE);
            HistoryTrimmer.append(
                    earlier.wholePieces().stream().map(LimitCheck.Due::trim).toList(), log);
            earlier.sendQuestions(network);
        } else if (node.cluster().catalog().topicOfPartition(open.id()) instanceof Topic topic) {
            // A search that fails is made again.
            var _ = TrimPoint.at(journal.replica(), open.id(), offset)
                    .locate(topic.tenant(), journal.replica(), node)
                    .handleAsync(
                            (trim, _) -> trim == null ? null : log.appendControl(new Payload.Trims(List.of(trim))),
                            node.engine());
        }
    }
}
