package quire.kafka.quota;

import java.util.concurrent.TimeUnit;

/**
 * How long one connection's fetches get no messages, for a debt of {@code bytes-out}.
 *
 * <p>At first they wait for the debt that they met. If other consumers have overdrawn the account again by then, this one
 * has been passed over. From then on it may read at a somewhat higher debt than they: the higher, the longer it has waited
 * for the size of its last read. A debt falls steadily, so those who are passed over get their turns in that order.
 */
final class FetchHold {
    /** Fetches that were let in together, or were parked, gather nothing more at this debt. */
    private static final int USUAL_OVERDRAFT_MILLIS = 3000;

    static final int MAX_OVERDRAFT_MILLIS = 5000;

    /** With only one small batch in each turn, a light consumer would fall ever further behind. */
    private static final int TURN_MILLIS = 100;

    private boolean isHolding;
    private long heldUntilNanos;
    private boolean wasPassedOver;
    private int overdraftMillis = USUAL_OVERDRAFT_MILLIS;

    /** Whether it has had no messages since {@link #waitBeganNanos}. */
    private boolean isWaiting;

    private long waitBeganNanos;

    /** Of its latest reply with messages. Negative if there has been none. */
    private long readBytes = -1;

    private boolean isGathering;

    /** Begins a hold, unless one is under way. */
    int millisLeft(Account account, int debtMillis, long nowNanos) {
        isGathering = false;
        if (debtMillis == 0) {
            isHolding = false;
            isWaiting = false;
            wasPassedOver = false;
            overdraftMillis = USUAL_OVERDRAFT_MILLIS;
            return 0;
        }
        if (!isHolding) {
            begin(account, debtMillis, nowNanos);
        }
        return Math.clamp(Math.ceilDiv(heldUntilNanos - nowNanos, 1_000_000), 0, debtMillis);
    }

    private void begin(Account account, int debtMillis, long nowNanos) {
        isHolding = true;
        if (!isWaiting) {
            isWaiting = true;
            waitBeganNanos = nowNanos;
        }
        if (wasPassedOver) {
            // By the moment at which the first of them can read, which is the same for all.
            double waitMillis = (nowNanos - waitBeganNanos) / 1e6 + Math.max(1, debtMillis - MAX_OVERDRAFT_MILLIS);
            double costMillis = readBytes < 0 ? MAX_OVERDRAFT_MILLIS : account.millisToPayForRead(readBytes);
            double urgency = waitMillis / (waitMillis + costMillis);
            overdraftMillis =
                    USUAL_OVERDRAFT_MILLIS + (int) (urgency * (MAX_OVERDRAFT_MILLIS - USUAL_OVERDRAFT_MILLIS));
        }
        heldUntilNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(debtMillis - (wasPassedOver ? overdraftMillis : 0));
    }

    boolean wasPassedOver() {
        return wasPassedOver;
    }

    boolean isHolding() {
        return isHolding;
    }

    /** The debt beyond which it gathers nothing. */
    int overdraftMillis() {
        return overdraftMillis;
    }

    /** What it may gather of each partition within that overdraft. */
    int leastRoomMillis() {
        return wasPassedOver ? TURN_MILLIS : 0;
    }

    /** Its next fetch waits for the debt as it is then. */
    void end() {
        isHolding = false;
    }

    void onPassedOver() {
        // A reply that has messages has had its turn.
        wasPassedOver |= !isGathering;
        end();
    }

    void onRead(int bytes) {
        readBytes = (isGathering ? readBytes : 0) + bytes;
        isGathering = true;
        isWaiting = false;
        end();
    }
}
