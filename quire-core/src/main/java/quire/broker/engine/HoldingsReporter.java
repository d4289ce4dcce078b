package quire.broker.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import quire.broker.Holdings;
import quire.broker.Holdings.Holding;
import quire.broker.journal.HostedJournal;
import quire.broker.journal.HostedJournals;
import quire.feature.moves.JournalCount;
import quire.feature.transactions.partition.LostMarkers;
import quire.model.OffsetRange;
import quire.model.PieceIds;
import quire.model.entry.BatchBytes;
import quire.model.entry.Payload;
import quire.partition.Partition;
import quire.storage.Replica;
import quire.storage.Store;

/** Visits every piece on the node, so it is for operators only. It needs no metadata. */
final class HoldingsReporter {
    private HoldingsReporter() {}

    static Holdings report(Store store, HostedJournals hosted) {
        List<Holding> all = new ArrayList<>();
        for (int id : store.journals()) {
            List<OffsetRange> damaged = hosted.get(id) instanceof HostedJournal journal ? journal.damaged() : List.of();
            all.addAll(piecesOf(id, store.replica(id), damaged));
        }
        List<Integer> logs = store.journals().stream()
                .filter(id -> store.replica(id).end() > 0)
                .toList();
        int count =
                logs.stream().mapToInt(id -> JournalCount.in(store.replica(id))).reduce(0, Math::max);
        return new Holdings(all, logs, count);
    }

    private static List<Holding> piecesOf(int journal, Replica replica, List<OffsetRange> damaged) {
        Map<Long, List<OffsetRange>> damage = damaged.stream().collect(Collectors.groupingBy(OffsetRange::partitionId));
        Map<Long, Holding> pieces = new HashMap<>();
        for (Partition held : replica.state().partitions()) {
            pieces.put(
                    held.id(),
                    new Holding(
                            journal,
                            PieceIds.partitionOf(held.id()),
                            held.piece().sealed() ? -1 : held.firstRetainedOffset(),
                            held.startOffset(),
                            held.nextOffset(),
                            held.lastEpoch(),
                            damage.getOrDefault(held.id(), List.of()),
                            held.piece().gaps().all(),
                            damage.getOrDefault(held.id(), List.of()).stream()
                                    .filter(range -> LostMarkers.mayHideACommit(range, replica.state()))
                                    .toList(),
                            held.localStart()));
        }
        for (long position = replica.committedEnd(); position < replica.end(); position++) {
            if (replica.entry(position).payload() instanceof Payload.Batch(long id, BatchBytes bytes)) {
                Holding before = pieces.get(id);
                // A new piece knows of no earlier ones until it is committed, but nothing comes before offset 0.
                long startOfNew = bytes.baseOffset() == 0 ? 0 : -1;
                pieces.put(
                        id,
                        new Holding(
                                journal,
                                PieceIds.partitionOf(id),
                                before == null ? startOfNew : before.partitionStart(),
                                before == null ? bytes.baseOffset() : before.startOffset(),
                                bytes.baseOffset() + bytes.recordCount(),
                                bytes.leaderEpoch(),
                                damage.getOrDefault(id, List.of()),
                                before == null ? List.of() : before.gaps(),
                                before == null ? List.of() : before.mayHideCommits(),
                                before == null ? bytes.baseOffset() : before.firstOnDisk()));
            }
        }
        // Of the annexes, only a finished copy has messages that no other piece does.
        pieces.keySet()
                .removeIf(id -> PieceIds.isAnnex(id)
                        && !(replica.state().partition(id) instanceof Partition held
                                && held.piece().sealed()));
        return List.copyOf(pieces.values());
    }
}
