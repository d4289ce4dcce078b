package quire.storage.logstore;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import quire.model.OffsetRange;
import quire.model.entry.BatchBytes;
import quire.model.entry.BatchInfo;
import quire.model.entry.CommittedBatch;
import quire.partition.Partition;
import quire.spi.ReplicaView;
import quire.storage.Replica;

/** Compares a replica's answers with those of its committed {@link History}. */
record ReadChecker(Replica replica, History committed) {
    void checkEverything() throws IOException {
        for (long id : committed.partitionsEver()) {
            assertEquals(committed.state().startOffset(id), replica.state().startOffset(id));
            assertEquals(committed.state().nextOffset(id), replica.state().nextOffset(id));
            for (long offset = replica.state().startOffset(id);
                    offset < replica.state().nextOffset(id); ) {
                offset = checkRead(new OffsetRange(id, offset, Long.MAX_VALUE), Integer.MAX_VALUE)
                        .getLast()
                        .endOffset();
            }
        }
    }

    void checkAtRandom(long id, RandomGenerator random) throws IOException {
        long offset = random.nextLong(
                Math.max(0, committed.state().startOffset(id) - 2),
                committed.state().nextOffset(id) + 2);
        int maxBytes = random.nextInt(2000);
        checkFresh(id, offset, maxBytes);
        checkRead(new OffsetRange(id, offset, offset + random.nextLong(1, 30)), maxBytes);

        List<CommittedBatch> retained = committed.retained(id);
        CommittedBatch some = retained.isEmpty() ? null : retained.get(random.nextInt(retained.size()));
        long time = some == null || random.nextBoolean() ? 0 : some.timeMillis() + random.nextInt(2);
        long bytes = some == null || random.nextBoolean() ? 0 : some.bytesBefore() + random.nextInt(200);
        assertEquals(
                first(
                        id,
                        offset,
                        b -> b.timeMillis() >= time
                                && b.bytesBefore() + b.bytes().length() > bytes),
                replica.firstBatchAfter(id, offset, time, bytes));
        if (some != null) {
            int epoch = info(some).epoch();
            assertEquals(first(id, 0, batch -> info(batch).epoch() > epoch), replica.firstBatchAfterEpoch(id, epoch));
            Partition partition = Objects.requireNonNull(replica.state().partition(id));
            assertEquals(info(retained.getFirst()).epoch(), partition.startEpoch());
            assertEquals(info(retained.getLast()).epoch(), partition.lastEpoch());
        }
        long timestamp = random.nextLong(committed.entries().size() + 50);
        assertEquals(
                first(id, offset, batch -> batch.bytes().maxTimestamp() >= timestamp),
                replica.firstBatchWithTimestamp(id, offset, timestamp));
    }

    private List<CommittedBatch> checkRead(OffsetRange range, int maxBytes) throws IOException {
        List<CommittedBatch> expected = committed.read(range);
        List<CommittedBatch> actual = replica.read(range, maxBytes);
        assertEquals(expected.isEmpty(), actual.isEmpty(), range::toString);
        assertTrue(actual.size() <= expected.size());
        assertTrue(actual.size() < 2
                || actual.stream().mapToLong(batch -> batch.bytes().length()).sum() <= maxBytes);
        for (int i = 0; i < actual.size(); i++) {
            assertArrayEquals(
                    expected.get(i).bytes().array(), actual.get(i).bytes().array());
            assertEquals(info(expected.get(i)), info(actual.get(i)));
        }
        return actual;
    }

    /** With a buffer that some batches don't fit into. Only for a disk that fails no call, since a scan then ends early. */
    void checkScan(OffsetRange range, int maxBytes) throws IOException {
        List<CommittedBatch> read = checkRead(range, maxBytes);
        List<List<CommittedBatch>> scanned = List.of(new ArrayList<>(), new ArrayList<>());
        var wanted = new ReplicaView.Wanted(range, maxBytes);
        replica.scan(List.of(wanted, wanted), ByteBuffer.allocate(400), (index, batch) -> {
            scanned.get(index).add(batch.copy(range.partitionId()));
            assertEquals(info(scanned.get(index).getLast()), batch.info());
        });
        for (List<CommittedBatch> each : scanned) {
            assertEquals(read.size(), each.size());
            for (int i = 0; i < read.size(); i++) {
                assertArrayEquals(
                        read.get(i).bytes().array(), each.get(i).bytes().array());
                assertEquals(info(read.get(i)), info(each.get(i)));
            }
        }
    }

    private void checkFresh(long id, long offset, int maxBytes) {
        ByteBuffer fresh = replica.readFresh(id, offset, maxBytes, ByteBuffer::allocate);
        if (fresh == null) {
            return;
        }
        assertTrue(fresh.hasRemaining());
        for (CommittedBatch batch : committed.read(new OffsetRange(id, offset, Long.MAX_VALUE))) {
            if (fresh.hasRemaining()) {
                byte[] actual = new byte[batch.bytes().length()];
                fresh.get(actual);
                assertTrue(Arrays.equals(batch.bytes().array(), actual));
            }
        }
        assertEquals(0, fresh.remaining());
    }

    private @Nullable BatchInfo first(long id, long offset, Predicate<CommittedBatch> wanted) {
        return committed.retained(id).stream()
                .filter(batch -> batch.endOffset() > offset && wanted.test(batch))
                .map(ReadChecker::info)
                .findFirst()
                .orElse(null);
    }

    private static BatchInfo info(CommittedBatch batch) {
        byte[] bytes = batch.bytes().array();
        return new BatchInfo(
                new BatchBytes(bytes).baseOffset(),
                new BatchBytes(bytes).recordCount(),
                bytes.length,
                new BatchBytes(bytes).maxTimestamp(),
                batch.timeMillis(),
                batch.bytesBefore(),
                new BatchBytes(bytes).leaderEpoch());
    }
}
