package quire.kafka.fetch;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.kafka.cluster.Location;
import quire.kafka.net.Loop;
import quire.kafka.net.ReplyMemory;
import quire.model.CommittedBatch;

/**
 * Gathers one reply's records, within the client's limits and the loop's memory. As in Kafka, the reply's first batch
 * may exceed the client's limits, so that a consumer always gets on.
 */
final class Harvest implements IntFunction<ByteBuffer> {
    /** Each may return a whole batch beyond its share, so their number bounds the waste. */
    private static final int MAX_DISK_READS = 16;

    private record Backlog(Portion portion, Location.Here location) {
        boolean isUrgent() {
            return location.journal().isReadUrgent(location.partitionId(), portion.readOffset);
        }
    }

    /** @param batches null if the read failed */
    record DiskRead(Portion portion, @Nullable List<CommittedBatch> batches) {}

    private final Loop loop;
    private final ReplyMemory memory;
    private final int clientLimitBytes;
    private final List<Backlog> backlogs = new ArrayList<>(0);
    private int sizeBytes;
    private int reservedBytes;
    private boolean leftSomeBehind;
    private boolean outOfMemory;
    private boolean usedDisk;
    private @Nullable ByteBuf lent;

    Harvest(Loop loop, int clientLimitBytes) {
        this.loop = loop;
        this.memory = loop.replies();
        this.clientLimitBytes = Math.max(0, clientLimitBytes);
    }

    int sizeBytes() {
        return sizeBytes;
    }

    /** Waiting would add nothing, or would keep memory that others need. */
    boolean shouldNotWait() {
        return leftSomeBehind || (sizeBytes > 0 && memory.isScarce());
    }

    /** There are records to send, but no memory for any of them. */
    boolean isStarved() {
        return outOfMemory && sizeBytes == 0;
    }

    /** Forgets that it was starved. */
    void startOver() {
        outOfMemory = false;
        leftSomeBehind = false;
        usedDisk = false;
    }

    boolean needsDisk() {
        return !backlogs.isEmpty();
    }

    /** Takes what the engine has in memory, and otherwise notes the partition for {@link #readFromDisk}. */
    void gather(Portion portion, Location.Here location) {
        int room = roomFor(portion);
        if (outOfMemory || (room <= 0 && sizeBytes > 0)) {
            leftSomeBehind = true;
            return;
        }
        ByteBuffer fresh =
                location.journal().readFresh(location.partitionId(), portion.readOffset, Math.max(room, 1), this);
        ByteBuf buffer = lent;
        lent = null;
        if (fresh != null && fresh.hasRemaining()) {
            add(portion, Objects.requireNonNull(buffer).writerIndex(fresh.limit()), room);
            return;
        }
        if (buffer != null) {
            buffer.release();
        }
        if (usedDisk || backlogs.size() == MAX_DISK_READS) {
            leftSomeBehind = true;
        } else if (backlogs.stream().noneMatch(backlog -> backlog.portion() == portion)) {
            backlogs.add(new Backlog(portion, location));
        }
    }

    /** Lends the engine the buffer that will go to the socket. */
    @Override
    public ByteBuffer apply(int bytes) {
        lent = loop.allocator().directBuffer(bytes, bytes);
        return lent.nioBuffer(0, bytes);
    }

    CompletableFuture<List<DiskRead>> readFromDisk() {
        usedDisk = true;
        // Reads hold their memory while they queue, so a crowd of them must leave some for consumers that keep up.
        if (memory.isScarce() && backlogs.removeIf(backlog -> memory.isExhausted() || !backlog.isUrgent())) {
            outOfMemory = true;
            leftSomeBehind = true;
        }
        backlogs.removeIf(backlog -> backlog.portion().error != Errors.NONE);
        int share = Math.max(1, room() / Math.max(1, backlogs.size()));
        List<CompletableFuture<DiskRead>> reads = new ArrayList<>();
        for (Backlog backlog : backlogs) {
            Portion portion = backlog.portion();
            Location.Here at = backlog.location();
            int bytes = Math.clamp(roomFor(portion), 1, share);
            reservedBytes += bytes;
            reads.add(at.journal()
                    .read(at.topic(), at.index(), portion.readOffset, bytes)
                    .handle((batches, _) -> new DiskRead(portion, batches)));
        }
        memory.add(reservedBytes);
        backlogs.clear();
        return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
                .thenApply(_ -> reads.stream().map(CompletableFuture::join).toList());
    }

    /** Returns true if any read failed. */
    boolean accept(List<DiskRead> reads) {
        memory.add(-reservedBytes);
        reservedBytes = 0;
        boolean failed = false;
        for (DiskRead read : reads) {
            Portion portion = read.portion();
            if (read.batches() == null) {
                // Damage here is being mended. Clients retry after this error, and keep their place.
                portion.error = Errors.KAFKA_STORAGE_ERROR;
                portion.discardRecords();
                failed = true;
            } else if (read.batches().isEmpty()) {
                // Trimmed meanwhile. The client's next fetch is told so.
                leftSomeBehind = true;
            } else {
                add(portion, join(read.batches(), roomFor(portion)), roomFor(portion));
            }
        }
        return failed;
    }

    /** The first batch, and as many more as fit. */
    private ByteBuf join(List<CommittedBatch> batches, int room) {
        int count = 1;
        int bytes = batches.getFirst().bytes().length;
        while (count < batches.size() && bytes + batches.get(count).bytes().length <= room) {
            bytes += batches.get(count++).bytes().length;
        }
        ByteBuf buffer = loop.allocator().directBuffer(bytes, bytes);
        batches.subList(0, count).forEach(batch -> buffer.writeBytes(batch.bytes()));
        return buffer;
    }

    private void add(Portion portion, ByteBuf batches, int room) {
        int bytes = batches.readableBytes();
        boolean unaffordable = sizeBytes + bytes > ReplyMemory.LIGHT_BYTES && memory.isExhausted();
        if (unaffordable || (bytes > room && sizeBytes > 0)) {
            batches.release();
            outOfMemory |= unaffordable;
            leftSomeBehind = true;
            return;
        }
        portion.add(batches);
        sizeBytes += bytes;
        memory.add(bytes);
        leftSomeBehind |= portion.readOffset < portion.nextOffset || room() <= 0;
    }

    private int room() {
        return Math.min(clientLimitBytes, memory.allowance()) - sizeBytes;
    }

    private int roomFor(Portion portion) {
        return Math.min(room(), portion.cursor.maxBytes - portion.sizeBytes());
    }

    /** From here on the connection is charged for the reply. */
    void close() {
        memory.add(-(sizeBytes + reservedBytes));
    }
}
