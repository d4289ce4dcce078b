package quire.controller.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import quire.controller.commit.PendingCommit;
import quire.model.Catalog;
import quire.model.JournalRow;
import quire.model.NodeInfo;
import quire.model.Topic;

/** Finds one commit's new partitions their journals, and makes journals until the cluster has as many as it should. */
public final class PartitionAssigner {
    private record Fill(int journal, int partitions) {}

    private final PendingCommit pending;
    private final IntUnaryOperator journalsWanted;
    private final PriorityQueue<Fill> emptiestFirst =
            new PriorityQueue<>(Comparator.comparingInt(Fill::partitions).thenComparingInt(Fill::journal));
    private @Nullable ReplicaPlacer placer;

    /** @param journalsWanted how many journals a cluster of so many nodes should have */
    public PartitionAssigner(Catalog catalog, PendingCommit pending, IntUnaryOperator journalsWanted) {
        this.pending = pending;
        this.journalsWanted = journalsWanted;
        pending.journals().forEach(row -> emptiestFirst.add(new Fill(row.id(), catalog.partitionsIn(row.id()))));
    }

    /** Whether there is a journal, or nodes enough to make one. */
    public boolean canPick() {
        return !emptiestFirst.isEmpty() || workers().size() >= JournalRow.COPIES;
    }

    /** Takes the emptiest journals, each once before any twice, so that a topic's partitions are spread. */
    public Topic grow(Topic topic, int partitions) {
        int[] journals = new int[partitions];
        List<Fill> used = new ArrayList<>();
        List<NodeInfo> workers = workers();
        for (int index = 0; index < partitions; index++) {
            if (index < topic.partitionCount()) {
                journals[index] = topic.journalOf(index);
                continue;
            }
            addJournalIfDue(workers);
            if (emptiestFirst.isEmpty()) {
                emptiestFirst.addAll(used);
                used.clear();
            }
            Fill emptiest = emptiestFirst.remove();
            journals[index] = emptiest.journal();
            used.add(new Fill(emptiest.journal(), emptiest.partitions() + 1));
        }
        emptiestFirst.addAll(used);
        return topic.withJournals(journals);
    }

    private void addJournalIfDue(List<NodeInfo> workers) {
        int count = pending.topology().journals().size();
        if (workers.size() >= JournalRow.COPIES && count < journalsWanted.applyAsInt(workers.size())) {
            if (placer == null) {
                placer = new ReplicaPlacer(pending.topology());
            }
            pending.put(placer.newJournal(count, workers));
            emptiestFirst.add(new Fill(count, 0));
        }
    }

    public List<NodeInfo> workers() {
        return pending.topology().nodes().values().stream()
                .filter(NodeInfo::takesWork)
                .toList();
    }
}
