package quire.bench.side;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import quire.bench.load.Payloads;
import quire.bench.wire.BatchBuilder;
import quire.bench.wire.Cluster;
import quire.bench.wire.ErrorCodes;
import quire.bench.wire.RequestSender;

/** One tenant that takes all that it can get. Its loop is closed, so only the cluster's backpressure limits it. */
final class Neighbour extends SideLoad {
    private static final int LARGE_BATCH_BYTES = 512 * 1024;
    private static final int LARGE_IN_FLIGHT = 5;
    private static final int TINY_IN_FLIGHT = 64;
    private static final int TINY_BYTES = 32;

    private final SideOptions.Noise noise;
    private final List<RequestSender> clients;
    private final List<RemotePartition> partitions;
    private final int largeBatch;

    Neighbour(SideLoads shared, SideOptions.Noise noise, SideOptions options, int nodes) {
        super(shared);
        this.noise = noise;
        clients = Stream.generate(shared::newCaller)
                .limit(options.neighbourClients)
                .toList();
        largeBatch = Math.max(1, LARGE_BATCH_BYTES / shared.workload.messageBytes);
        boolean replays = noise == SideOptions.Noise.REPLAY;
        int count = options.neighbourPartitions == 0 ? 10 * nodes : options.neighbourPartitions;
        partitions = RemotePartition.create(
                this,
                new Cluster.Topic(
                        "noisy.%s-%s-%d"
                                .formatted(shared.workload.topic, noise.name().toLowerCase(Locale.ROOT), count),
                        count,
                        replays ? shared.workload.quietRetention : shared.workload.hotRetention));
        if (replays) {
            fill(Math.ceilDiv((long) options.neighbourBacklogMib << 20, (long) shared.workload.messageBytes * count));
        }
    }

    private void fill(long messagesEach) {
        for (int i = 0; i < partitions.size(); i++) {
            RemotePartition partition = partitions.get(i);
            RequestSender sender = clients.get(i % clients.size());
            spawn(() -> {
                long held = partition.offset(sender, ListOffsetsRequest.LATEST_TIMESTAMP)
                        - partition.offset(sender, ListOffsetsRequest.EARLIEST_TIMESTAMP);
                for (; held < messagesEach; held += largeBatch) {
                    append(partition, sender, largeBatch, shared.payloads);
                }
            });
        }
        join(Duration.ofHours(1));
    }

    @Override
    void begin(long measureFrom) {
        var tiny = new Payloads(shared.workload.seed, 0, TINY_BYTES);
        for (RequestSender sender : clients) {
            for (int i = 0; i < (noise == SideOptions.Noise.TINY ? TINY_IN_FLIGHT : LARGE_IN_FLIGHT); i++) {
                spawn(() -> {
                    while (running()) {
                        RemotePartition partition =
                                partitions.get(ThreadLocalRandom.current().nextInt(partitions.size()));
                        switch (noise) {
                            case FLOOD -> append(partition, sender, largeBatch, shared.payloads);
                            case TINY -> append(partition, sender, 1, tiny);
                            case REPLAY -> replay(partition, sender);
                        }
                    }
                });
            }
        }
    }

    private void append(RemotePartition partition, RequestSender sender, int messages, Payloads payloads) {
        long start = System.nanoTime();
        ErrorCodes.endRunIfFatal(
                partition.append(sender, BatchBuilder.Stamp.withoutIdempotence(), messages, payloads),
                "write the neighbour's messages");
        count("messagesWritten", messages);
        done(start);
    }

    private void replay(RemotePartition partition, RequestSender sender) {
        long end = partition.offset(sender, ListOffsetsRequest.LATEST_TIMESTAMP);
        for (long offset = partition.offset(sender, ListOffsetsRequest.EARLIEST_TIMESTAMP);
                offset < end && running(); ) {
            long start = System.nanoTime();
            offset = partition.read(sender, offset);
            done(start);
        }
    }
}
