package quire.bench.side;

import java.util.List;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import quire.bench.load.Layout;
import quire.bench.wire.ClientIdentity;
import quire.bench.wire.NameStyle;
import quire.bench.wire.Pause;
import quire.bench.wire.RequestSender;

/**
 * Consumers that come back together, each on its own connection, and read one quiet partition from its start. The
 * backlog is what the warm-up left, and earlier runs with the same seed and partitions, so that caches can be emptied in between.
 * Given the tenants' passwords, each logs in as its partition's tenant. The wait is the time to catch up.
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
        long start = System.nanoTime();
        for (int reader = 0; reader < count; reader++) {
            int id = firstQuiet + (int) ((long) reader * (shared.workload.partitions - firstQuiet) / count);
            var partition =
                    new RemotePartition(this, layout.topic(layout.tenantOf(id)).name(), layout.indexInTopic(id), id);
            long connectAt = start + (measureFrom - start) / 2 * reader / count;
            spawn(() -> {
                Pause.until(connectAt);
                ClientIdentity identity =
                        shared.workload.credentials().of(List.of(layout.tenantName(layout.tenantOf(id))));
                NameStyle names = ClientIdentity.namesOf(identity);
                try (var sender = new RequestSender(shared.nextLoop(), identity, shared.workload.requestTimeout)) {
                    long offset = partition.offset(sender, names, ListOffsetsRequest.EARLIEST_TIMESTAMP);
                    Pause.until(measureFrom);
                    long end = partition.offset(sender, names, ListOffsetsRequest.LATEST_TIMESTAMP);
                    while (offset < end && running()) {
                        long askedAt = System.nanoTime();
                        offset = partition.read(sender, offset);
                        noteMillisSince("longestReadMs", askedAt);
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
