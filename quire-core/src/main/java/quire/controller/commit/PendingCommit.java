package quire.controller.commit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import quire.model.codec.ByteWriter;
import quire.model.metadata.Change;
import quire.model.metadata.JournalRow;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;

/** The next commit while it is being decided: the committed topology with the changes so far laid over it. */
public final class PendingCommit {
    private final Topology committed;
    private final SortedMap<Integer, NodeInfo> nodes;
    private final List<JournalRow> journals;
    private final List<JournalRow> journalEdits = new ArrayList<>();
    private final Topology view;
    private final List<Change> otherChanges = new ArrayList<>();
    private final ByteWriter sizer = new ByteWriter();
    private long addedBytes;

    public PendingCommit(Topology committed) {
        this.committed = committed;
        this.nodes = new TreeMap<>(committed.nodes());
        this.journals = new ArrayList<>(committed.journals());
        this.view = new Topology(nodes, journals);
    }

    /** A live view. */
    public Topology topology() {
        return view;
    }

    public List<NodeInfo> nodes() {
        return List.copyOf(nodes.values());
    }

    public List<JournalRow> journals() {
        return List.copyOf(journals);
    }

    public boolean hasJournal(int id) {
        return id >= 0 && id < journals.size();
    }

    public void put(NodeInfo node) {
        nodes.put(node.id(), node);
    }

    public void removeNode(int id) {
        nodes.remove(id);
        otherChanges.add(new Change.RemoveNode(id));
    }

    /** Every row that has been put, in order. A live view. */
    public List<JournalRow> journalEdits() {
        return Collections.unmodifiableList(journalEdits);
    }

    public void put(JournalRow row) {
        journalEdits.add(row);
        if (row.id() == journals.size()) {
            journals.add(row);
        } else {
            journals.set(row.id(), row);
        }
    }

    public void add(Change change) {
        otherChanges.add(change);
        sizer.clear();
        Change.write(change, sizer);
        addedBytes += sizer.size();
    }

    /** The size of all that was given to {@link #add}. */
    public long addedBytes() {
        return addedBytes;
    }

    /** Whether it changes a node's row, or gives a journal another epoch, as at every failover. */
    public boolean movesLeadership() {
        return !nodes.equals(committed.nodes())
                || committed.journals().stream()
                        .anyMatch(row -> journals.get(row.id()).epoch() != row.epoch());
    }

    public List<Change> changes() {
        List<Change> changes = new ArrayList<>();
        for (NodeInfo node : nodes.values()) {
            if (!node.equals(committed.node(node.id()))) {
                changes.add(new Change.PutNode(node));
            }
        }
        boolean hasNewKeeper = !committed.keepersOfAllFloors().containsAll(view.keepersOfAllFloors());
        for (JournalRow row : journals) {
            if (row.id() >= committed.journals().size()
                    || row.version() != committed.journal(row.id()).version()) {
                changes.add(new Change.PutJournal(row));
            } else if (hasNewKeeper
                    || row.floor().isAbove(committed.journal(row.id()).floor())) {
                changes.add(new Change.RaiseFloor(row.id(), row.floor()));
            }
        }
        changes.addAll(otherChanges);
        return changes;
    }
}
