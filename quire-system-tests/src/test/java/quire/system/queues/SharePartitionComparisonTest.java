package quire.system.queues;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import kafka.server.share.KafkasQueue;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.Deliveries;
import quire.feature.queues.delivery.Lease;
import quire.feature.queues.delivery.QueueSettings;
import quire.feature.queues.delivery.Window;
import quire.feature.queues.state.Fate;
import quire.feature.queues.state.QueueRow;
import quire.model.OffsetGaps;

/**
 * Gives the same random histories to Quire's queue and to Kafka's. The differences that docs/use/queues.md lists are kept out: there is no
 * back-off, fewer than 2,000 messages, and a worker asks for one message at a time while any is to be delivered again.
 */
@Tag("cores:1")
class SharePartitionComparisonTest {
    private static final List<String> WORKERS = List.of("ann", "bob", "cat");
    private static final Map<Acknowledgement.Type, Byte> CODES = new EnumMap<>(Map.of(
            Acknowledgement.Type.ACCEPT,
            AcknowledgeType.ACCEPT.id,
            Acknowledgement.Type.RELEASE,
            AcknowledgeType.RELEASE.id,
            Acknowledgement.Type.REJECT,
            AcknowledgeType.REJECT.id,
            Acknowledgement.Type.RENEW,
            AcknowledgeType.RENEW.id));

    @Test
    void deliveriesVerdictsAndStartOffsetsAreKafkas() {
        long finished = 0;
        for (int seed = 1; seed <= 150; seed++) {
            try (var kafkas = new KafkasQueue(2 + seed % 4)) {
                finished += new Comparison(seed, 2 + seed % 4, kafkas).run();
            }
        }
        assertThat(finished).isGreaterThan(3000);
    }

    private static final class Comparison {
        private final int seed;
        private final Random random;
        private final KafkasQueue kafkas;
        private final Deliveries quires;
        private final NavigableMap<Long, String> holders = new TreeMap<>();
        private long endOffset;

        Comparison(int seed, int maxDeliveries, KafkasQueue kafkas) {
            this.seed = seed;
            this.random = new Random(seed);
            this.kafkas = kafkas;
            this.quires = new Deliveries(
                    QueueRow.started("group", 1, 0, List.of()),
                    QueueSettings.of(
                            Map.of(QueueSettings.BACKOFF_MS, "0", QueueSettings.MAX_DELIVERIES, "" + maxDeliveries)),
                    0);
        }

        long run() {
            for (int step = 0; step < 300; step++) {
                String worker = WORKERS.get(random.nextInt(WORKERS.size()));
                int dice = random.nextInt(100);
                if (dice < 15) {
                    endOffset += random.nextInt(1, 6);
                } else if (dice < 65) {
                    fetch(worker);
                } else if (dice < 97) {
                    acknowledge(worker);
                } else {
                    kafkas.leave(worker);
                    quires.releaseAllOf(worker, false, 0);
                    holders.values().removeIf(worker::equals);
                }
                quires.dying().bury(0, endOffset, Fate.DROPPED);
                assertThat(quires.startOffset())
                        .as("the start at step %d of seed %d", step, seed)
                        .isEqualTo(kafkas.startOffset());
            }
            return quires.startOffset();
        }

        private void fetch(String worker) {
            int most = quires.readyCount() > 0 ? 1 : random.nextInt(1, 8);
            var lease = new Lease(worker, 1000, () -> 0, true);
            var window = new Window(0, endOffset);
            if (quires.isSuspectNext(window)) {
                quires.lockSuspect(lease, window);
            } else {
                quires.lock(lease, most, true, Deliveries.MAX_UNFINISHED, window, OffsetGaps.NONE);
            }
            assertThat(lease.trySend()).isTrue();
            Map<Long, Integer> lent = new TreeMap<>();
            lease.deliveries()
                    .forEach(run -> LongStream.range(run.from(), run.to())
                            .forEach(offset -> lent.put(offset, run.deliveries())));
            assertThat(lent).as("a fetch of seed %d", seed).isEqualTo(kafkas.acquire(worker, most, endOffset));
            lent.keySet().forEach(offset -> holders.put(offset, worker));
        }

        /** Now and then it also names another worker's message. */
        private void acknowledge(String worker) {
            List<Acknowledgement> said = new ArrayList<>();
            Map<Long, Byte> codes = new TreeMap<>();
            holders.forEach((offset, holder) -> {
                if (random.nextInt(100) < (holder.equals(worker) ? 70 : 2)) {
                    var type = List.copyOf(CODES.keySet()).get(random.nextInt(CODES.size()));
                    said.add(new Acknowledgement(offset, offset + 1, type));
                    codes.put(offset, CODES.get(type));
                }
            });
            boolean isValid = quires.acknowledge(worker, said, 0);
            assertThat(isValid).as("%s of seed %d", said, seed).isEqualTo(kafkas.acknowledge(worker, codes));
            said.stream()
                    .filter(each -> isValid && each.type() != Acknowledgement.Type.RENEW)
                    .forEach(each -> holders.remove(each.from()));
        }
    }
}
