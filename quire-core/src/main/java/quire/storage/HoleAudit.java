package quire.storage;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import quire.partition.Partition;

/**
 * After batches were lost along with their index entries, walks every partition to find and report the holes, and then
 * walks those with holes again, now and then, until all are mended.
 */
final class HoleAudit {
    private static final long REPEAT_MILLIS = 10_000;

    private static final class Walk {
        final Holdings replica;
        final long partitionId;
        long offset;
        boolean foundHole;

        Walk(Holdings replica, long partitionId) {
            this.replica = replica;
            this.partitionId = partitionId;
        }
    }

    private final StoreParts parts;
    private final Deque<Walk> left = new ArrayDeque<>();
    private final List<Walk> toRepeat = new ArrayList<>();
    private long startedFor = -1;
    private long repeatAtMillis;
    /** Copies that await an install aren't in any state yet, so their holes can be found only by a later audit. */
    private boolean sawTransfer;

    HoleAudit(StoreParts parts) {
        this.parts = parts;
    }

    /** Returns whether it did anything. */
    boolean step(Outlook outlook) throws IOException {
        if (parts.doubts().level() != Doubts.Level.HOLES) {
            return false;
        }
        if (startedFor != parts.doubts().raised()) {
            start();
        } else if (!left.isEmpty()) {
            walkOn(left.getFirst());
            repeatAtMillis = outlook.nowMillis() + REPEAT_MILLIS;
        } else if (toRepeat.isEmpty() && !sawTransfer) {
            parts.doubts().lowerTo(Doubts.Level.NONE);
        } else if (outlook.nowMillis() < repeatAtMillis) {
            return false;
        } else if (sawTransfer) {
            start();
            repeatAtMillis = outlook.nowMillis() + REPEAT_MILLIS;
        } else {
            left.addAll(toRepeat);
            toRepeat.clear();
        }
        return true;
    }

    private void start() {
        startedFor = parts.doubts().raised();
        sawTransfer = false;
        left.clear();
        toRepeat.clear();
        for (Holdings replica : parts.liveness().replicas()) {
            for (Partition partition : replica.state().partitions()) {
                if (!partition.isEmpty()) {
                    left.add(new Walk(replica, partition.id()));
                }
            }
            sawTransfer |= replica.openTransfer() != Holdings.NO_TRANSFER;
        }
    }

    private void walkOn(Walk walk) throws IOException {
        var search = new PartitionReader(walk.replica, parts)
                .findHole(walk.partitionId, walk.offset, parts.config().entriesPerStep());
        walk.offset = search.offset();
        walk.foundHole |= search.foundHole();
        if (search.isAtEnd()) {
            left.removeFirst();
            if (walk.foundHole) {
                toRepeat.add(new Walk(walk.replica, walk.partitionId));
            }
        }
    }
}
