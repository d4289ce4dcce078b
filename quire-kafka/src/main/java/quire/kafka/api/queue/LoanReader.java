package quire.kafka.api.queue;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.state.OffsetMap;
import quire.kafka.cluster.Location;
import quire.kafka.net.InFlightRequest;
import quire.kafka.net.share.DiskReadMemory;
import quire.kafka.net.share.ReplyMemory;
import quire.kafka.quota.ConnectionAllowance;
import quire.model.WatchedFuture;
import quire.model.entry.Aborts;
import quire.model.entry.CommittedBatch;

/**
 * Reads one reply's loans as Fetch would, within the client's limit, the tenant's quota and the caller's share of memory. The reply's
 * first batch may exceed the client's limit, so that a worker always gets on.
 */
final class LoanReader implements IntFunction<ByteBuffer> {
    /** Once a reply has messages, it starts no further read from disk after this long. */
    private static final long DISK_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Well within a client's timeout, after which it would drop its connection and so its other locks. */
    private static final int READ_TIMEOUT_MILLIS = 10_000;

    /** How long an empty reply waits in line for memory to read into, at random up to twice this, so that a crowd doesn't retry together. */
    private static final int STARVED_MILLIS = 1000;

    private final InFlightRequest call;
    private final ReplyMemory memory;
    private final DiskReadMemory readMemory;
    private final long startNanos = System.nanoTime();
    private final CompletableFuture<Void> done = new WatchedFuture<>();
    private final ArrayDeque<LoanRecords> unread = new ArrayDeque<>(2);
    private final int maxBytes;
    private int sizeBytes;
    private long heldBytes;
    private boolean wasHeldBack;
    private @Nullable ByteBuf lent;

    LoanReader(InFlightRequest call, int maxBytes) {
        this.call = call;
        this.memory = call.replies();
        this.readMemory = call.diskReads();
        this.maxBytes = maxBytes;
    }

    /** Completes on the loop. */
    CompletableFuture<Void> readAll(List<LoanRecords> loans) {
        unread.addAll(loans);
        readOn();
        return done;
    }

    /** Whether memory, a quota or a fruitless read kept messages out. */
    boolean wasHeldBack() {
        return wasHeldBack;
    }

    private void readOn() {
        while (!unread.isEmpty()) {
            LoanRecords loan = unread.getFirst();
            OffsetMap.Run<Integer> missing = loan.missing();
            int room = missing == null ? 0 : roomFor(loan);
            if (missing == null || room <= 0 || loan.hasFailed) {
                unread.removeFirst();
            } else if (!read(loan, missing.from(), Math.clamp(loan.guessBytes(missing), 1, room))) {
                return;
            }
        }
        done.complete(null);
    }

    private int roomFor(LoanRecords loan) {
        int quota = call.allowance().readRoom(loan.here.topic());
        if (quota == ConnectionAllowance.OVERDRAWN || !memory.affords(sizeBytes) || call.isAbandoned()) {
            wasHeldBack = true;
            return 0;
        }
        int room = Math.min(Math.min(maxBytes, memory.allowance()) - sizeBytes, quota);
        return sizeBytes == 0 ? Math.max(1, room) : room;
    }

    /** Returns false if the reading goes on later. */
    private boolean read(LoanRecords loan, long offset, int bytes) {
        ByteBuffer fresh = loan.here.journal().readFresh(loan.here.pieceId(), offset, bytes, this);
        ByteBuf buffer = lent;
        lent = null;
        if (fresh != null && buffer != null && fresh.hasRemaining()) {
            return take(loan, offset, buffer.writerIndex(fresh.limit()));
        }
        if (buffer != null) {
            buffer.release();
        }
        if (memory.isScarce() || (sizeBytes > 0 && System.nanoTime() - startNanos > DISK_PATIENCE_NANOS)) {
            return giveUpOnFirst();
        }
        if (mayReadFromDisk(loan, offset)) {
            readFromDisk(loan, offset, bytes);
        } else if (sizeBytes == 0 && !wasHeldBack) {
            new PlaceInLine().join();
        } else {
            return giveUpOnFirst();
        }
        return false;
    }

    /** Reads hold their memory while they queue, so a crowd of them must leave some for workers that keep up. */
    private boolean mayReadFromDisk(LoanRecords loan, long offset) {
        return !readMemory.isScarce()
                || (!readMemory.isExhausted() && loan.here.journal().isReadUrgent(loan.here.pieceId(), offset));
    }

    /** Its locks haven't begun to run out, since nothing has been sent. */
    private final class PlaceInLine implements Runnable {
        private Runnable cancelTimeout = () -> {};

        void join() {
            int millis = STARVED_MILLIS + call.loop().clock().random().nextInt(STARVED_MILLIS);
            cancelTimeout = call.loop().after(millis, call.guarded(this::giveUp));
            readMemory.joinLine(this);
        }

        private void giveUp() {
            readMemory.leaveLine(this);
            wasHeldBack = true;
            readOn();
        }

        /** It reads at once, so that the memory is taken before the next in line is called. */
        @Override
        public void run() {
            cancelTimeout.run();
            call.guarded(LoanReader.this::readOn).run();
        }
    }

    private boolean giveUpOnFirst() {
        wasHeldBack = true;
        unread.removeFirst();
        return true;
    }

    /** Lends the engine the buffer that will go to the socket. */
    @Override
    public ByteBuffer apply(int bytes) {
        lent = call.loop().allocator().directBuffer(bytes, bytes);
        return lent.nioBuffer(0, bytes);
    }

    private void readFromDisk(LoanRecords loan, long offset, int bytes) {
        Location.Here here = loan.here;
        int reservedBytes = Math.max(bytes, here.topic().largestBatchBytes());
        readMemory.add(reservedBytes);
        CompletableFuture<List<CommittedBatch>> read = here.journal().read(here.topic(), here.route(), offset, bytes);
        Runnable cancelTimeout = call.loop().after(READ_TIMEOUT_MILLIS, () -> read.cancel(false));
        var _ = read.whenComplete((batches, _) -> call.loop().executeBulk(call.guarded(() -> {
            cancelTimeout.run();
            readMemory.add(-reservedBytes);
            loan.hasFailed = batches == null;
            if (batches == null || batches.isEmpty()) {
                giveUpOnFirst();
            } else if (!take(loan, offset, join(batches))) {
                return;
            }
            readOn();
        })));
    }

    private ByteBuf join(List<CommittedBatch> batches) {
        int bytes = batches.stream().mapToInt(batch -> batch.bytes().length()).sum();
        ByteBuf buffer = call.loop().allocator().directBuffer(bytes, bytes);
        batches.forEach(batch -> buffer.writeBytes(batch.bytes().array()));
        return buffer;
    }

    /** Takes the buffer over. Returns false if the reading goes on later. */
    private boolean take(LoanRecords loan, long offset, ByteBuf batches) {
        loan.cutToVisible(batches);
        int bytes = batches.readableBytes();
        if (bytes == 0 || !memory.affords(sizeBytes + bytes) || (sizeBytes > 0 && bytes > maxBytes - sizeBytes)) {
            batches.release();
            return giveUpOnFirst();
        }
        memory.add(bytes);
        heldBytes += bytes;
        int before = loan.sizeBytes();
        long paid = loan.costBytes();
        Runnable finish = () -> {
            batches.release();
            sizeBytes += loan.sizeBytes() - before;
            call.allowance().oweForRead(loan.here.topic(), (int) (loan.costBytes() - paid));
        };
        CompletableFuture<Aborts> search = loan.findAborts(offset, batches);
        if (search.state() == Future.State.SUCCESS && !loan.needsParsing(batches)) {
            loan.take(offset, batches, search.resultNow());
            finish.run();
            return true;
        }
        var _ = search.thenAcceptAsync(
                        aborts -> loan.take(offset, batches, aborts),
                        call.context().background())
                .whenComplete((_, failure) -> call.loop().execute(call.guarded(() -> {
                    loan.hasFailed = failure != null;
                    wasHeldBack |= loan.hasFailed;
                    finish.run();
                    readOn();
                })));
        return false;
    }

    /** From here on the connection is charged for the reply. */
    void close() {
        memory.add(-heldBytes);
    }
}
