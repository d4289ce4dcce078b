package quire.groups.api;

import org.apache.kafka.common.record.internal.RecordBatch;
import quire.model.JournalRow;
import quire.model.Topic;
import quire.model.Topology;

/**
 * A commit without an epoch doesn't say whether it came before an accepted loss or after it. So it is stored with a mark in
 * the epoch's place, which clients never see: the last loss of the journal that its partition was born in. Until there is
 * one, the mark is just "no epoch".
 */
final class LossMarks {
    static final int NO_EPOCH = RecordBatch.NO_PARTITION_LEADER_EPOCH;

    private LossMarks() {}

    /** Epochs begin at 1. A client that keeps none may leave the field at 0. */
    static boolean isEpoch(int committed) {
        return committed >= 1;
    }

    static int toStore(int committed, int lossEpoch) {
        return isEpoch(committed) || (committed == 0 && lossEpoch == 0) ? committed : NO_EPOCH - lossEpoch;
    }

    static boolean isFromBefore(int stored, int lossEpoch) {
        return !isEpoch(stored) && Math.max(0, NO_EPOCH - stored) < lossEpoch;
    }

    static int lossEpochOf(Topology topology, Topic topic, int partition) {
        return topology.journal(topic.birthJournal(partition)).lossEpoch();
    }

    /** It changes with every loss that is accepted. */
    static long ofAll(Topology topology) {
        return topology.journals().stream().mapToLong(JournalRow::lossEpoch).sum();
    }
}
