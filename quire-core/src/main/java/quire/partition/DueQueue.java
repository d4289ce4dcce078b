package quire.partition;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Partitions by when retention must next look at them, so that nothing has to scan the idle ones. A binary heap. */
public final class DueQueue {
    private final List<Partition> heap = new ArrayList<>();

    /** Makes the partition due at this time, unless it is already due sooner. */
    public void dueBy(Partition partition, long millis) {
        if (!holds(partition)) {
            partition.queueIndex = heap.size();
            heap.add(partition);
        } else if (partition.dueMillis <= millis) {
            return;
        }
        partition.dueMillis = millis;
        int index = partition.queueIndex;
        while (index > 0 && heap.get((index - 1) / 2).dueMillis > millis) {
            place(heap.get((index - 1) / 2), index);
            index = (index - 1) / 2;
        }
        place(partition, index);
    }

    /** A partition may outlive a queue, and still carry its place in that one. */
    private boolean holds(Partition partition) {
        int index = partition.queueIndex;
        return index >= 0 && index < heap.size() && heap.get(index) == partition;
    }

    /** Removes and returns a partition that is due, if there is one. */
    public @Nullable Partition pollDue(long nowMillis) {
        if (heap.isEmpty() || heap.getFirst().dueMillis > nowMillis) {
            return null;
        }
        Partition due = heap.getFirst();
        Partition last = heap.removeLast();
        if (!heap.isEmpty()) {
            sinkFromTop(last);
        }
        due.queueIndex = -1;
        return due;
    }

    private void sinkFromTop(Partition partition) {
        int index = 0;
        for (int child = 1; child < heap.size(); child = 2 * index + 1) {
            if (child + 1 < heap.size() && heap.get(child + 1).dueMillis < heap.get(child).dueMillis) {
                child++;
            }
            if (heap.get(child).dueMillis >= partition.dueMillis) {
                break;
            }
            place(heap.get(child), index);
            index = child;
        }
        place(partition, index);
    }

    private void place(Partition partition, int index) {
        heap.set(index, partition);
        partition.queueIndex = index;
    }
}
