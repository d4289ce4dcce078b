package quire.bench.side;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import quire.bench.wire.BatchBuilder;
import quire.bench.wire.Cluster;
import quire.bench.wire.RequestSender;

/**
 * Producers that get an id, write one message and are never heard from again. In each of the same partitions one
 * producer stays, and writes now and then: refusing its next sequence is a violation.
 */
final class ProducerChurn extends SideLoad {
    private static final int CLIENTS = 16;
    private static final int THREADS = 512;
    private static final long RESIDENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final List<RemotePartition> partitions;
    private final double gapNanos;

    ProducerChurn(SideLoads shared, int perSecond, int nodes) {
        super(shared);
        gapNanos = 1e9 / perSecond;
        partitions = RemotePartition.create(
                this, new Cluster.Topic("churn." + shared.workload.topic, nodes, shared.workload.hotRetention));
    }

    @Override
    void begin(long measureFrom) {
        long start = System.nanoTime();
        var visitors = new AtomicLong();
        List<RequestSender> callers =
                Stream.generate(shared::newCaller).limit(CLIENTS).toList();
        for (int thread = 0; thread < THREADS; thread++) {
            RequestSender sender = callers.get(thread % CLIENTS);
            spawn(() -> {
                for (long visitor; awaitDue(start + Math.round((visitor = visitors.getAndIncrement()) * gapNanos)); ) {
                    write(
                            partitions.get((int) (visitor % partitions.size())),
                            sender,
                            shared.cluster.newProducerId(),
                            0);
                    count("producers", 1);
                    done(start + Math.round(visitor * gapNanos));
                }
            });
        }
        RequestSender residents = shared.newCaller();
        partitions.forEach(partition -> spawn(() -> {
            long id = shared.cluster.newProducerId();
            for (int sequence = 0; awaitDue(start + sequence * RESIDENT_INTERVAL_NANOS); sequence++) {
                write(partition, residents, id, sequence);
            }
        }));
    }

    private void write(RemotePartition partition, RequestSender sender, long producerId, int sequence) {
        var stamp = new BatchBuilder.Stamp(producerId, (short) 0, sequence, System.currentTimeMillis());
        Errors error = partition.append(sender, stamp, 1, shared.payloads);
        if (error != Errors.NONE) {
            violation((sequence == 0 ? "newProducer " : "liveProducer ") + error);
        }
    }
}
