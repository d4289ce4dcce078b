package quire.storage.replica;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import quire.model.OffsetRange;
import quire.model.entry.BatchView;
import quire.model.entry.CommittedBatch;
import quire.spi.ReplicaView;
import quire.storage.index.IndexEntry;
import quire.storage.log.RecordReader;

/** Carries out a {@link ReplicaView#scan}: it finds all the batches, tells the disk of them, and only then reads the first. */
final class BatchScan {
    private BatchScan() {}

    static void run(
            PartitionReader reader, List<ReplicaView.Wanted> wanted, ByteBuffer scratch, ReplicaView.Visitor visitor) {
        RecordReader records = reader.records();
        List<List<IndexEntry>> located = new ArrayList<>();
        wanted.forEach(each -> located.add(reader.locate(each.range(), each.maxBytes())));
        records.announce(located.stream().flatMap(List::stream).toList());
        for (int i = 0; i < wanted.size(); i++) {
            int index = i;
            List<IndexEntry> entries = located.get(i);
            int visited = records.visitAnnounced(entries, scratch, batch -> visitor.visit(index, batch));
            if (visited == 0 || visited < entries.size()) {
                readRest(reader, wanted.get(i), entries.subList(0, visited))
                        .forEach(batch -> visitor.visit(index, BatchView.of(batch)));
            }
        }
    }

    /** A batch wasn't where the index had it. An ordinary read finds it if it has moved, and reports it if it is damaged. */
    private static List<CommittedBatch> readRest(
            PartitionReader reader, ReplicaView.Wanted wanted, List<IndexEntry> visited) {
        OffsetRange all = wanted.range();
        long from = visited.isEmpty() ? all.from() : visited.getLast().endOffset();
        try {
            return reader.read(
                    new OffsetRange(all.partitionId(), from, all.to()),
                    wanted.maxBytes()
                            - visited.stream().mapToInt(IndexEntry::sizeBytes).sum());
        } catch (IOException unreadable) {
            return List.of();
        }
    }
}
