package quire.feature.retention;

import java.util.List;
import quire.feature.queues.OverdueLetters;
import quire.model.Network;
import quire.model.entry.Payload;
import quire.model.metadata.Topic;
import quire.partition.Partition;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.NodeContext;

/** Keeps retention from taking a message that awaits its dead letter. */
record AwaitedLetters(NodeContext node, JournalContext journal, Network network) {
    /** For a partition that is due. If so, there is nothing to search for. A dying offset may lie in a gap before its first message. */
    boolean holdAllOf(Partition open) {
        long start = open.firstMessageOffset();
        return OverdueLetters.noteDueBefore(node, journal.id(), open.id(), start + 1) <= start;
    }

    /** Whether a trim that is due may be made. If not, the partition is trimmed up to that message instead, and stays due. */
    boolean allowTrim(long pieceId, long startOffset, ControlLog log) {
        long allowed = OverdueLetters.noteDueBefore(node, journal.id(), pieceId, startOffset);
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
