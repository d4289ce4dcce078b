package quire.bench.side;

import org.apache.kafka.common.requests.ListOffsetsRequest;
import quire.bench.load.Layout;
import quire.bench.wire.Pause;
import quire.bench.wire.RequestSender;

/**
 * Consumers that come back together, each on its own connection, and read one quiet partition from its start. The
 * backlog is what earlier runs with the same seed and partitions left, so that caches can be emptied in between. The
 * wait is the time to catch up.
 */
final class BacklogReaders extends SideLoad {
    private final int count;

    BacklogReaders(SideLoads shared, int count) {
        super(shared);
        this.count = count;
    }

    @Override
    void begin(long measureFrom) {
        Layout layout = shared.layout;
        int firstQuiet = layout.partition(layout.hotTenants(), 0);
        for (int reader = 0; reader < count; reader++) {
            int id = firstQuiet + (int) ((long) reader * (shared.workload.partitions - firstQuiet) / count);
            var partition =
                    new RemotePartition(this, layout.topic(layout.tenantOf(id)).name(), layout.indexInTopic(id), id);
            spawn(() -> {
                try (RequestSender sender = shared.newCaller()) {
                    long offset = partition.offset(sender, ListOffsetsRequest.EARLIEST_TIMESTAMP);
                    long end = partition.offset(sender, ListOffsetsRequest.LATEST_TIMESTAMP);
                    Pause.until(measureFrom);
                    while (offset < end && running()) {
                        offset = partition.read(sender, offset);
                    }
                    if (offset < end) {
                        count("stillBehind", 1);
                    } else {
                        done(measureFrom);
                    }
                }
            });
        }
    }
}
