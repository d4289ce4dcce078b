package quire.broker.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.broker.history.ReadScheduler.Read;
import quire.flow.BackgroundBudget;
import quire.model.Ticks;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;

/** A node whose producers are always late, so that its readers get the least time there is. */
class BacklogReadsTest {
    private static final int MIB = 1 << 20;
    private static final long MILLI = 1_000_000;
    private static final byte[] BATCH = new byte[MIB];

    private final Queue<Runnable> readers = new ArrayDeque<>();
    private final List<String> readsMade = new ArrayList<>();
    private long now;
    private final BackgroundBudget budget = new BackgroundBudget(() -> now);
    private final BacklogReads reads = new BacklogReads(readers::add, budget, () -> now);
    /** Every batch is one message of 1 MiB, and the hot partition is the only one that grows. */
    private long hotEnd = 100;

    private final class Consumer {
        private final long partitionId;
        private long offset;

        Consumer(long partitionId, long offset) {
            this.partitionId = partitionId;
            this.offset = offset;
            fetch();
        }

        private long end() {
            return partitionId == 0 ? hotEnd : 1000;
        }

        private void fetch() {
            var place = new BacklogReads.Consumer(partitionId, offset, () -> end() * MIB);
            reads.fetch("tenant-" + partitionId, MIB, place, () -> {
                        now += 2 * MILLI;
                        ByteBuffer.wrap(BATCH).putLong(0, offset);
                        return List.of(new CommittedBatch(partitionId, 0, offset * MIB, new BatchBytes(BATCH)));
                    })
                    .thenRun(() -> {
                        if (++offset < end()) {
                            fetch();
                        }
                    });
        }
    }

    private void runFor(int seconds) {
        runForTicks(seconds * Ticks.PER_SECOND);
    }

    private void runForTicks(int ticks) {
        for (int tick = 0; tick < ticks; tick++) {
            hotEnd += 5;
            for (long end = now + Ticks.MILLIS * MILLI; now < end; now += MILLI / 10) {
                reads.startWaiting();
                if (!readers.isEmpty()) {
                    readers.remove().run();
                }
            }
            lateTick();
        }
    }

    private void lateTick() {
        budget.onQuietCommit(MILLI);
        budget.onQuietCommit(50 * MILLI);
        budget.tick();
        reads.tick();
    }

    @Test
    void aReadThatHasGoneOnCreditLeavesNoBatchesAtItsPlaceInTheQueue() {
        List<WeakReference<?>> results = new ArrayList<>();
        Read<List<CommittedBatch>> oneBatch = () -> {
            List<CommittedBatch> batches = List.of(new CommittedBatch(0, 0, 0, new BatchBytes(new byte[MIB])));
            results.add(new WeakReference<>(batches));
            return batches;
        };
        for (int i = 0; i < 10_000; i++) {
            reads.submit("tenant", MIB, () -> now += 2 * MILLI);
        }
        reads.fetch("tenant", MIB, new BacklogReads.Consumer(0, 0, () -> hotEnd * MIB), oneBatch);

        runFor(1);
        System.gc();

        assertThat(results).hasSize(1).allMatch(result -> result.refersTo(null));
    }

    @Test
    void consumersOfAHotPartitionGainOnItsProducerWhileACrowdWaits() {
        List<Consumer> crowd = Stream.iterate(1, id -> id + 1)
                .limit(200)
                .map(id -> new Consumer(id, 0))
                .toList();
        List<Consumer> pursuers = List.of(new Consumer(0, 0), new Consumer(0, 10), new Consumer(0, 20));

        runFor(1);

        assertThat(hotEnd).isEqualTo(150);
        assertThat(pursuers).allMatch(consumer -> hotEnd - consumer.offset < 70);
        assertThat(crowd.stream().mapToLong(consumer -> consumer.offset).sum()).isBetween(10L, 70L);
    }

    @Test
    void aReadThatNobodyWantsAnyMoreIsNotMade() {
        List<CompletableFuture<?>> abandoned = new ArrayList<>();
        for (int offset = 0; offset < 100; offset++) {
            abandoned.add(read("mallory", 1, offset));
            abandoned.add(reads.submit("mallory", MIB, () -> readsMade.add("mallory")));
        }
        abandoned.forEach(read -> read.cancel(false));
        var wanted = read("mallory", 1, 100);

        runFor(1);

        assertThat(wanted).isCompleted();
        assertThat(readsMade).hasSize(1);
    }

    @Test
    void oneCreditPaysForOneReadHoweverManyAskAtOnce() {
        earnCreditAt(0);
        // So that no read can go for any other reason.
        reads.submit("mallory", MIB, () -> now += 100 * MILLI);
        readers.remove().run();

        for (int i = 0; i < 1000; i++) {
            read("mallory", 0, 0);
        }
        while (!readers.isEmpty()) {
            readers.remove().run();
        }

        assertThat(readsMade).hasSize(1);
    }

    @Test
    void readsOnCreditTakeTurnsByTenantToo() {
        for (int offset = 0; offset <= 1000; offset++) {
            earnCreditAt(2 * offset);
        }
        for (int offset = 0; offset < 1000; offset++) {
            read("mallory", 0, 2 * offset);
        }
        read("acme", 0, 2000);

        runFor(1);

        assertThat(readsMade.indexOf("acme")).isBetween(0, 8);
    }

    @Test
    void aTenantThatReadsLittleDoesNotWaitOutTheRestsThatAnotherHasCaused() {
        for (int offset = 0; offset < 1000; offset++) {
            read("mallory", 1, offset);
        }
        runFor(1);

        for (int tick = 0; tick < 20; tick++) {
            var light = reads.submit("acme", MIB, () -> now += MILLI / 10);
            for (int i = 0; i < 2 && !readers.isEmpty(); i++) {
                readers.remove().run();
            }
            assertThat(light).isCompleted();
            runForTicks(1);
        }
        assertThat(readsMade).hasSizeLessThan(200);
    }

    @Test
    void aTenantThatReadsLittleDoesNotPayForAnothersSlowRead() {
        reads.submit("mallory", MIB, () -> now += 100 * MILLI);
        readers.remove().run();
        var light = reads.submit("acme", MIB, () -> now += MILLI / 10);

        assertThat(readers).hasSize(1);
        readers.remove().run();
        assertThat(light).isCompleted();
    }

    @Test
    void aLightReadThatMetAPauseDoesNotHoldUpTheNext() {
        reads.submit("mallory", MIB, () -> now += 100 * MILLI);
        readers.remove().run();
        reads.submit("acme", MIB, () -> now += 15 * MILLI);
        readers.remove().run();

        reads.submit("acme", MIB, () -> now += MILLI / 10);

        assertThat(readers).hasSize(1);
    }

    @Test
    void smallFetchesStayLightOnAMachineThatIsShortOfCpu() {
        reads.submit("mallory", MIB, () -> now += 100 * MILLI);
        readers.remove().run();

        for (int offset = 0; offset < 10; offset++) {
            var read = reads.fetch("acme", MIB, new BacklogReads.Consumer(7, 10L * offset, () -> 1000), () -> {
                now += 5 * MILLI;
                return List.of(new CommittedBatch(7, 0, 0, new BatchBytes(new byte[1000])));
            });
            assertThat(readers).as("read %d", offset).hasSize(1);
            readers.remove().run();
            assertThat(read).isCompleted();
        }
    }

    @Test
    void aHundredSmallFetchesASecondStayLightHoweverLongTheyGoOn() {
        for (int fetch = 0; fetch < 500; fetch++) {
            if (fetch % 10 == 0) {
                lateTick();
            }
            reads.fetch("acme", MIB, new BacklogReads.Consumer(7, 10L * fetch, () -> 1000), () -> {
                now += 10 * MILLI;
                return List.of(new CommittedBatch(7, 0, 0, new BatchBytes(new byte[32 << 10])));
            });
            assertThat(readers).as("fetch %d", fetch).hasSize(1);
            readers.remove().run();
        }
    }

    @Test
    void smallReadsOfAnEarlierPieceStayLightOnAMachineThatIsShortOfCpu() {
        for (int read = 0; read < 10; read++) {
            reads.submit(
                    "acme",
                    MIB,
                    () -> now += 30 * MILLI,
                    _ -> List.of(new CommittedBatch(7, 0, 0, new BatchBytes(new byte[1000]))));
            assertThat(readers).as("read %d", read).hasSize(1);
            readers.remove().run();
        }
    }

    private void earnCreditAt(long offset) {
        reads.hasEarned(new BacklogReads.Consumer(0, offset, () -> 0));
    }

    private CompletableFuture<?> read(String tenant, long partitionId, long offset) {
        return reads.fetch(tenant, MIB, new BacklogReads.Consumer(partitionId, offset, () -> MIB), () -> {
            now += 2 * MILLI;
            readsMade.add(tenant);
            ByteBuffer.wrap(BATCH).putLong(0, offset);
            return List.of(new CommittedBatch(partitionId, 0, offset * MIB, new BatchBytes(BATCH)));
        });
    }
}
