package quire.kafka.api.fetch;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.buffers.ScratchBuffers;
import quire.kafka.cluster.Location;
import quire.kafka.net.InFlightRequest;
import quire.kafka.net.Loop;
import quire.kafka.net.share.DiskReadMemory;
import quire.kafka.net.share.FetchMemory;
import quire.kafka.net.share.ReplyMemory;
import quire.kafka.quota.ConnectionAllowance;
import quire.model.entry.CommittedBatch;

/**
 * Gathers one reply's records, within the client's limits, the tenant's quota and the caller's share of memory. As in Kafka, the reply's first batch
 * may exceed the client's limits, so that a consumer always gets on.
 *
 * <p>Partitions are served strictly in the order in which they are offered: one whose records are in memory waits for any
 * ahead of it that need the disk. So the first always gets records, and taking turns at being first is fair to all.
 */
final class FetchRecordCollector implements IntFunction<ByteBuffer> {
    /** Each may return a whole batch beyond its share, so their number bounds the waste. One that may be large counts as several. */
    private static final int MAX_DISK_READS = 16;

    private record Claim(FetchPartitionResult result, Location.Here location) {
        /** An overdue one never gets into the line for memory, since its replies have other records to send. */
        boolean isUrgent() {
            return result.cursor.isOverdue() || location.journal().isReadUrgent(location.pieceId(), result.readOffset);
        }
    }

    /** @param batches null if the read failed */
    record DiskRead(FetchPartitionResult result, @Nullable List<CommittedBatch> batches) {}

    private final Loop loop;
    private final ReplyMemory memory;
    private final DiskReadMemory readMemory;
    private final ConnectionAllowance allowance;
    private final int clientLimitBytes;
    /** Those that need the disk. */
    private final List<Claim> backlogs = new ArrayList<>(0);
    /** The first of those, and all that were offered after it. */
    private final List<Claim> deferred = new ArrayList<>(0);

    /** Null until a partition may need the bucket. */
    private @Nullable BucketWaits bucketWaits;

    private @Nullable DiskReads readsUnderWay;

    private int sizeBytes;
    private int reservedBytes;
    private boolean leftSomeBehind;
    private boolean outOfMemory;
    private boolean readsCancelled;
    private boolean usedDisk;
    private boolean anyReadFailed;
    private @Nullable ByteBuf lent;

    FetchRecordCollector(InFlightRequest request, int clientLimitBytes) {
        this.loop = request.loop();
        this.memory = request.replies();
        this.readMemory = request.diskReads();
        this.allowance = request.allowance();
        this.clientLimitBytes = Math.max(0, clientLimitBytes);
    }

    int sizeBytes() {
        return sizeBytes;
    }

    /** Waiting would add nothing, or would keep memory that others need. */
    boolean shouldNotWait() {
        return sizeBytes > 0 ? leftSomeBehind || memory.isScarce() : leftSomeBehind && !anyReadFailed;
    }

    /** There are records to send, but no memory for any of them. */
    boolean isStarved() {
        return (outOfMemory || readsCancelled) && sizeBytes == 0;
    }

    /** What it is {@link #isStarved starved} of. */
    FetchMemory lackingMemory() {
        return readsCancelled && !memory.isScarce() ? readMemory : memory;
    }

    /** Forgets that it was starved. */
    void startOver() {
        outOfMemory = false;
        readsCancelled = false;
        leftSomeBehind = false;
        usedDisk = false;
    }

    /** It has nothing to say yet, but will when the bucket answers. */
    boolean awaitsOnlyTheBucket() {
        return bucketWaits != null && bucketWaits.isWaiting() && sizeBytes == 0 && !usedDisk;
    }

    boolean isLineForTheBucketMoving() {
        return bucketWaits != null && bucketWaits.isLineMoving();
    }

    /** The reply is about to go. Downloads go on, for the next fetch. */
    void giveUpOnTheBucket() {
        if (bucketWaits != null && sizeBytes == 0) {
            bucketWaits.refuseWaiting();
        }
    }

    boolean needsDisk() {
        return !backlogs.isEmpty();
    }

    /** Takes what the engine has in memory, or else keeps the partition's place until {@link #readFromDisk} is done. */
    void gather(FetchPartitionResult result, Location.Here location) {
        if (result.isDeferred) {
            return;
        }
        if (outOfMemory || !checkQuota(result, location) || (roomFor(result) <= 0 && sizeBytes > 0)) {
            leftSomeBehind = true;
        } else if (deferred.isEmpty()) {
            if (!tryMemory(result, location)) {
                defer(new Claim(result, location), true);
            }
        } else {
            defer(new Claim(result, location), !location.journal().isFresh(location.pieceId(), result.readOffset));
        }
    }

    /** False if not even one batch may be gathered. */
    private boolean checkQuota(FetchPartitionResult result, Location.Here location) {
        result.quotaRoomBytes = allowance.readRoom(location.topic());
        return result.quotaRoomBytes != ConnectionAllowance.OVERDRAWN;
    }

    private boolean tryMemory(FetchPartitionResult result, Location.Here location) {
        int room = roomFor(result);
        ByteBuffer fresh = location.journal().readFresh(location.pieceId(), result.readOffset, Math.max(room, 1), this);
        ByteBuf buffer = lent;
        lent = null;
        if (fresh != null && fresh.hasRemaining()) {
            add(result, location, Objects.requireNonNull(buffer).writerIndex(fresh.limit()), room);
            return true;
        }
        if (buffer != null) {
            buffer.release();
        }
        return false;
    }

    private void defer(Claim claim, boolean needsDisk) {
        if (needsDisk && isWithTheBucket(claim)) {
            return;
        }
        if (needsDisk && (usedDisk || !hasRoomForRead(claim))) {
            leftSomeBehind = true;
            return;
        }
        claim.result().isDeferred = true;
        deferred.add(claim);
        if (needsDisk) {
            backlogs.add(claim);
        }
    }

    /** If so it keeps no place in the reply, and is looked at again when its records have come. */
    private boolean isWithTheBucket(Claim claim) {
        if (!claim.location().journal().mayNeedBucket(claim.location().pieceId(), claim.result().readOffset)) {
            return false;
        }
        bucketWaits = bucketWaits == null ? new BucketWaits(loop) : bucketWaits;
        boolean isReady = bucketWaits.prepare(claim.result(), claim.location(), Math.max(1, roomFor(claim.result())));
        // Records that are in hand don't wait for more of the same backlog.
        leftSomeBehind |= claim.result().records != null;
        return !isReady;
    }

    private boolean hasRoomForRead(Claim claim) {
        int weight = backlogs.stream()
                .mapToInt(each -> each.location().topic().batchWeight())
                .sum();
        return weight + claim.location().topic().batchWeight() <= MAX_DISK_READS;
    }

    /** Lends the engine the buffer that will go to the socket. */
    @Override
    public ByteBuffer apply(int bytes) {
        lent = ScratchBuffers.takeIfSmall(loop.allocator(), bytes);
        return lent.nioBuffer(0, bytes);
    }

    CompletableFuture<List<DiskRead>> readFromDisk() {
        usedDisk = true;
        // Reads hold their memory while they queue, so a crowd of them must leave some for consumers that keep up.
        boolean isExhausted = readMemory.isExhausted() || (memory.isScarce() && memory.isExhausted());
        if ((memory.isScarce() || readMemory.isScarce())
                && backlogs.removeIf(backlog -> isExhausted || !backlog.isUrgent())) {
            readsCancelled = true;
            leftSomeBehind = true;
        }
        backlogs.removeIf(backlog -> backlog.result().error != Errors.NONE);
        int share = Math.max(1, room() / Math.max(1, backlogs.size()));
        DiskReads reads = new DiskReads();
        for (Claim backlog : backlogs) {
            reads.add(backlog.result(), backlog.location(), Math.clamp(roomFor(backlog.result()), 1, share));
        }
        backlogs.clear();
        reservedBytes = reads.mostBytes();
        readMemory.add(reservedBytes);
        readsUnderWay = reads;
        return reads.start();
    }

    /** Serves the deferred partitions in their order, which is also that of the reads. Returns true if any failed. */
    boolean accept(List<DiskRead> reads) {
        readMemory.add(-reservedBytes);
        reservedBytes = 0;
        readsUnderWay = null;
        List<Claim> claims = List.copyOf(deferred);
        deferred.clear();
        int next = 0;
        for (Claim claim : claims) {
            FetchPartitionResult result = claim.result();
            result.isDeferred = false;
            if (next < reads.size() && reads.get(next).result() == result) {
                accept(result, claim.location(), reads.get(next++).batches());
            } else if (result.error == Errors.NONE) {
                gather(result, claim.location());
            }
        }
        return reads.stream().anyMatch(read -> read.batches() == null);
    }

    private void accept(FetchPartitionResult result, Location.Here location, @Nullable List<CommittedBatch> batches) {
        if (batches == null) {
            // Damage is being mended, or an earlier piece is out of reach. Clients retry, and keep their place.
            result.error = Errors.KAFKA_STORAGE_ERROR;
            anyReadFailed = true;
            result.discardRecords();
        } else if (batches.isEmpty() || !checkQuota(result, location)) {
            // There was no room for them. Or they were trimmed meanwhile, and the client's next fetch is told so.
            leftSomeBehind = true;
        } else {
            add(result, location, join(batches, roomFor(result)), roomFor(result));
        }
    }

    /** The first batch, and as many more as fit. */
    private ByteBuf join(List<CommittedBatch> batches, int room) {
        int count = 1;
        int bytes = batches.getFirst().bytes().length();
        while (count < batches.size() && bytes + batches.get(count).bytes().length() <= room) {
            bytes += batches.get(count++).bytes().length();
        }
        ByteBuf buffer = loop.allocator().directBuffer(bytes, bytes);
        batches.subList(0, count)
                .forEach(batch -> buffer.writeBytes(batch.bytes().array()));
        return buffer;
    }

    private void add(FetchPartitionResult result, Location.Here location, ByteBuf batches, int room) {
        result.cutToVisible(batches);
        int bytes = batches.readableBytes();
        boolean unaffordable = !memory.affords(sizeBytes + bytes);
        if (unaffordable || bytes == 0 || (bytes > room && sizeBytes > 0)) {
            batches.release();
            outOfMemory |= unaffordable;
            leftSomeBehind = true;
            return;
        }
        result.add(batches);
        allowance.oweForRead(location.topic(), bytes);
        sizeBytes += bytes;
        memory.add(bytes);
        leftSomeBehind |= result.readOffset < result.visibleEnd() || room() <= 0;
    }

    private int room() {
        return Math.min(clientLimitBytes, memory.allowance()) - sizeBytes;
    }

    private int roomFor(FetchPartitionResult result) {
        return Math.min(Math.min(room(), result.quotaRoomBytes), result.cursor.maxBytes - result.sizeBytes());
    }

    /** From here on the connection is charged for the reply. A read left waiting would keep the whole fetch in memory. */
    void close() {
        if (bucketWaits != null) {
            bucketWaits.close();
        }
        if (readsUnderWay != null) {
            readsUnderWay.cancel();
        }
        memory.add(-sizeBytes);
        readMemory.add(-reservedBytes);
    }
}
