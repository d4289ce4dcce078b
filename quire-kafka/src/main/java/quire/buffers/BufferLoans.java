package quire.buffers;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quire.model.codec.Lender;

/**
 * One loop's buffers in which batches are waiting to be copied into the log. It alone releases them. A batch that is refused, or
 * waits long, is sent to the heap when the loans exceed their limit or have lasted a second or two. Only for the loop.
 */
public final class BufferLoans {
    /** Below this, a copy and its garbage cost less than a loan and its derived checksums. */
    private static final int USUAL_LEAST_BYTES = 4096;

    private static final int MOST_LOANS_OF_A_SMALL_LIMIT = 512;

    private record Loan(Lender.Borrower borrower, ByteBuf buffer, int sweep) {}

    private final long mostBytes;
    private final long leastBytes;
    private final Executor inASecond;
    private final ArrayDeque<Loan> loans = new ArrayDeque<>();
    private long heldBytes;
    private int sweeps;
    private boolean isSweepDue;

    /** @param mostBytes of whole buffers, however little of them is lent. */
    public BufferLoans(long mostBytes, Executor inASecond) {
        this.mostBytes = mostBytes;
        this.leastBytes = Math.min(USUAL_LEAST_BYTES, mostBytes / MOST_LOANS_OF_A_SMALL_LIMIT);
        this.inASecond = inASecond;
    }

    public static BufferLoans on(ScheduledExecutorService loop, long mostBytes) {
        return new BufferLoans(mostBytes, sweep -> loop.schedule(sweep, 1, TimeUnit.SECONDS));
    }

    /** While anybody else has a reference to the buffer, its holder must neither overwrite it nor make it grow. */
    public Lender ownerOf(ByteBuf buffer) {
        return new Lender() {
            @Override
            public boolean lends(int bytes) {
                return bytes >= leastBytes && buffer.capacity() <= mostBytes;
            }

            @Override
            public void lendTo(Borrower borrower) {
                add(new Loan(borrower, buffer, sweeps));
            }
        };
    }

    /** Neighbouring loans of one buffer share a reference to it. */
    private void add(Loan loan) {
        if (!isOf(loans.peekLast(), loan.buffer())) {
            heldBytes += loan.buffer().retain().capacity();
        }
        loans.add(loan);
        while (heldBytes > mostBytes) {
            endOldest();
        }
        collect();
        sweepLater();
    }

    /** Releases the oldest buffers, as far as their batches have left them. */
    public void collect() {
        while (!loans.isEmpty() && !loans.getFirst().borrower().isBorrowing()) {
            endOldest();
        }
    }

    private void endOldest() {
        Loan loan = loans.removeFirst();
        loan.borrower().giveBack();
        if (!isOf(loans.peekFirst(), loan.buffer())) {
            heldBytes -= loan.buffer().capacity();
            loan.buffer().release();
        }
    }

    @SuppressWarnings("ReferenceEquality") // A buffer's equals compares its bytes.
    private static boolean isOf(@Nullable Loan loan, ByteBuf buffer) {
        return loan != null && loan.buffer() == buffer;
    }

    private void sweepLater() {
        if (!isSweepDue && !loans.isEmpty()) {
            isSweepDue = true;
            inASecond.execute(this::sweep);
        }
    }

    private void sweep() {
        while (!loans.isEmpty() && loans.getFirst().sweep() != sweeps) {
            endOldest();
        }
        collect();
        sweeps++;
        isSweepDue = false;
        sweepLater();
    }
}
