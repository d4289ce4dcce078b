package quire.sqs;

import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.apache.kafka.common.protocol.ApiKeys;
import quire.kafka.net.share.RequestMemory;
import quire.kafka.net.share.Share;
import quire.kafka.quota.ConnectionAllowance;

/**
 * Takes one request through its tenant's quotas and memory, which are those of Kafka's requests. It waits for memory as they do. But a
 * long wait for a debt ends in a refusal, since an HTTP client can't be told to hold back. For the connection's loop.
 */
final class Admission {
    /** Only a send may be larger, so it is known for one by its head, and pays for its bytes as it is let in. */
    static final int LARGEST_BUT_SENDS_BYTES = 16 << 10;

    /** Likewise. A batch of ten changes has about 70. */
    private static final int MOST_VALUES_BUT_SENDS = 256;

    /** For the body, its parsed text, and the messages that are made of that. */
    private static final int MEMORY_PER_BYTE = 3;

    private static final int MEMORY_PER_VALUE = 64;

    /** As in {@code "a",}. */
    private static final int LEAST_BYTES_PER_VALUE = 4;

    /** The objects that serve a request. */
    private static final int REQUEST_BYTES = 4 << 10;

    private static final int RECHECK_REPLIES_MILLIS = 50;

    private final SqsCall call;
    private final ConnectionAllowance allowance;
    private final Share share;
    private final int bodyBytes;
    private final int headBytes;
    private final Consumer<Runnable> attempt;
    private final RequestMemory.Reservation memory;
    private final Runnable onAdmitted;
    private int patienceMillis = SqsCall.PATIENCE_MILLIS;
    private Runnable cancelTimer = () -> {};

    /** @param attempt runs a step, and answers the request if that throws an {@link SqsException} */
    Admission(SqsCall call, RequestHead head, Consumer<Runnable> attempt, Runnable onAdmitted) {
        this.call = call;
        this.allowance = call.tenancy.allowance();
        this.share = call.tenancy.share();
        this.bodyBytes = head.bodyBytes();
        this.headBytes = head.memoryBytes();
        this.attempt = attempt;
        this.onAdmitted = onAdmitted;
        this.memory = share.messages().reservation(() -> attempt.accept(this::tryToEnter));
    }

    /** Each try looks at the debt again, or all who had waited for memory would get in on the strength of one look. */
    void tryToEnter() {
        cancelTimer.run();
        // Whether a small request may go ahead of a debt is known once it is parsed.
        int debtMillis = isLarge() ? allowance.waitMillis(ApiKeys.PRODUCE) : allowance.settlingWaitMillis();
        if (debtMillis > 0) {
            memory.stopWaiting();
            awaitDebt(debtMillis, this::tryToEnter);
        } else if (share.replies().isFull()) {
            memory.stopWaiting();
            await(RECHECK_REPLIES_MILLIS, this::tryToEnter, SqsCall.NO_ROOM_FOR_REPLIES);
        } else if (memory.tryGrowTo(memoryFor(Math.min(bodyBytes / LEAST_BYTES_PER_VALUE, MOST_VALUES_BUT_SENDS)))) {
            if (isLarge()) {
                allowance.chargeArrivingWrite(bodyBytes);
            }
            onAdmitted.run();
        }
    }

    private long memoryFor(int values) {
        return REQUEST_BYTES + headBytes + (long) MEMORY_PER_BYTE * bodyBytes + (long) MEMORY_PER_VALUE * values;
    }

    private boolean isLarge() {
        return bodyBytes > LARGEST_BUT_SENDS_BYTES;
    }

    private ApiKeys chargedAs(boolean isSend) {
        return isSend || isLarge() ? ApiKeys.PRODUCE : ApiKeys.FETCH;
    }

    /**
     * Once it has been parsed. It keeps memory for all that it was sent until it is answered.
     *
     * @throws SqsException if it is too large for its action
     */
    void start(Action.Kind kind, int values, Runnable step) {
        if (kind == Action.Kind.SENDS) {
            memory.releaseBeyond(memoryFor(values));
        } else if (isLarge() || values > MOST_VALUES_BUT_SENDS) {
            chargeRefused();
            throw SqsError.REQUEST_ENTITY_TOO_LARGE.because("Only a send may have more than %d bytes, or %d values."
                    .formatted(LARGEST_BUT_SENDS_BYTES, MOST_VALUES_BUT_SENDS));
        } else {
            // A connection has one request at a time, so a usual long poll is part of what a connection costs, as a
            // fetch is.
            memory.shrinkTo(Math.max(0, memoryFor(values) - 2 * REQUEST_BYTES));
        }
        IntSupplier debtMillis = switch (kind) {
            case SENDS -> () -> isLarge() ? 0 : allowance.waitMillis(ApiKeys.PRODUCE);
            case ADMINISTERS -> () -> Math.max(allowance.waitMillis(ApiKeys.FETCH), allowance.auditWaitMillis());
            case DELETES, HIDES -> allowance::settlingWaitMillis;
            case OTHER -> () -> allowance.waitMillis(ApiKeys.FETCH);
        };
        afterDebt(debtMillis, () -> {
            allowance.chargeRequest(chargedAs(kind == Action.Kind.SENDS), bodyBytes, 0);
            step.run();
        });
    }

    /** For a request that turned out to be wrong. */
    void chargeRefused() {
        allowance.chargeRequest(chargedAs(false), bodyBytes, 0);
    }

    private void afterDebt(IntSupplier debtMillis, Runnable next) {
        int millis = debtMillis.getAsInt();
        if (millis == 0) {
            next.run();
        } else {
            awaitDebt(millis, () -> afterDebt(debtMillis, next));
        }
    }

    private void awaitDebt(int millis, Runnable next) {
        call.socket.countThrottling();
        await(millis, next, "The tenant is over its quota on requests or on bytes.");
    }

    private void await(int millis, Runnable next, String refusal) {
        if (patienceMillis == 0) {
            throw SqsError.REQUEST_THROTTLED.because(refusal);
        }
        int waitMillis = Math.min(millis, patienceMillis);
        patienceMillis -= waitMillis;
        cancelTimer = call.loop().after(waitMillis, () -> attempt.accept(next));
    }

    RequestMemory.Reservation memory() {
        return memory;
    }

    void end() {
        cancelTimer.run();
        memory.release();
    }
}
