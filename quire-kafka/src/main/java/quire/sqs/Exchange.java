package quire.sqs;

import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;
import quire.kafka.net.Loop;
import quire.kafka.net.share.LoopTime;
import quire.kafka.net.share.RequestMemory;
import quire.kafka.quota.ConnectionAllowance;

/** One request, from its head to its reply. For the connection's loop. */
final class Exchange {
    /** For the body, its parsed text, and the messages that are made of that. */
    private static final int MEMORY_PER_BYTE = 3;

    private static final int LEAST_MEMORY_BYTES = 4 << 10;

    /** Only a send can be larger, so it waits for its tenant's quota on bytes before it takes any memory. */
    private static final int LARGEST_BUT_SENDS_BYTES = 16 << 10;

    /** Well within SDKs' timeouts, even with a long poll after it. */
    private static final long QUOTA_PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** How long a body may take while others wait for the memory that it has been promised. */
    private static final int CROWDED_STALL_SECONDS = 5;

    /** A TLS record costs much the same however little it holds, so a body may come in only so many pieces. */
    private static final int FREE_PIECES = 256;

    private static final int BYTES_PER_FURTHER_PIECE = 256;

    private enum State {
        /** It waits for a controller's word, a quota or memory, and nothing more is read. */
        ADMITTING,
        READING,
        SERVING,
        ENDED
    }

    private record Prepared(Action.Kind kind, Action.Step step) {}

    private final SqsConnection connection;
    private final SqsServer server;
    private final Loop loop;
    private final RequestHead head;
    private final long beganNanos;
    private State state = State.ADMITTING;
    private @Nullable SqsCall call;
    private RequestMemory.@Nullable Reservation memory;
    private Consumer<byte[]> signatureCheck = _ -> {};
    private volatile String action = "";
    private byte[] body = {};
    private int receivedBytes;
    private int pieces;
    private boolean isWhole;

    Exchange(SqsConnection connection, RequestHead head) {
        this.connection = connection;
        this.server = connection.server;
        this.loop = connection.socket.loop();
        this.head = head;
        this.beganNanos = loop.clock().nanos();
    }

    void begin() {
        attempt(() -> {
            head.requireServable();
            if (connection.authenticator.identify(head) instanceof Authenticator.Identity identity) {
                admit(identity);
            } else {
                var _ = server.locator
                        .syncPatiently()
                        .thenAcceptAsync(synced -> attempt(() -> identifyAgain(synced)), loop);
            }
        });
        if (state == State.ADMITTING) {
            connection.read(false);
        }
    }

    /** Clients take a refusal as final, and this node may not have heard of a new login. */
    private void identifyAgain(boolean isCurrent) {
        if (!(connection.authenticator.identify(head) instanceof Authenticator.Identity identity)) {
            throw isCurrent ? connection.authenticator.refusal() : SqsException.noController();
        }
        admit(identity);
    }

    private void admit(Authenticator.Identity identity) {
        Tenancy tenancy = connection.tenancyFor(identity);
        String origin = (server.tls == null ? "http://" : "https://") + head.header("host");
        call = new SqsCall(identity, tenancy, connection.socket, origin);
        signatureCheck = identity.check();
        ApiKeys chargedAs = head.bodyBytes() > LARGEST_BUT_SENDS_BYTES ? ApiKeys.PRODUCE : ApiKeys.FETCH;
        afterDebt(() -> tenancy.allowance().waitMillis(chargedAs), () -> {
            memory = tenancy.share().messages().reservation(() -> attempt(this::reserve));
            reserve();
        });
    }

    private void afterDebt(IntSupplier debtMillis, Runnable next) {
        int millis = debtMillis.getAsInt();
        long leftMillis = millis == 0
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(
                        beganNanos + QUOTA_PATIENCE_NANOS - loop.clock().nanos());
        if (millis == 0) {
            next.run();
        } else if (leftMillis <= 0) {
            throw SqsError.REQUEST_THROTTLED.because("The tenant is over its quota on requests or on bytes.");
        } else {
            connection.socket.countThrottling();
            var _ = loop.after((int) Math.min(millis, leftMillis), () -> attempt(() -> afterDebt(debtMillis, next)));
        }
    }

    private void reserve() {
        long bytes = LEAST_MEMORY_BYTES + (long) MEMORY_PER_BYTE * head.bodyBytes();
        if (state == State.ADMITTING && Objects.requireNonNull(memory).tryGrowTo(bytes)) {
            state = State.READING;
            body = Arrays.copyOf(body, head.bodyBytes());
            connection.read(true);
            if (isWhole) {
                serveInTurn();
            } else if (HttpUtil.is100ContinueExpected(head.http())) {
                connection.askForBody();
            }
        }
    }

    /** Some may come before it is admitted, in the same read as its head. */
    void take(HttpContent piece) {
        if (isWhole || state == State.ENDED) {
            return;
        }
        attempt(() -> {
            int bytes = piece.content().readableBytes();
            if (piece.decoderResult().isFailure() || ++pieces > FREE_PIECES + receivedBytes / BYTES_PER_FURTHER_PIECE) {
                throw SqsError.MALFORMED_QUERY_STRING.because("The body is cut short, or comes in tiny pieces.");
            }
            if (body.length < receivedBytes + bytes) {
                body = Arrays.copyOf(body, receivedBytes + bytes);
            }
            piece.content().readBytes(body, receivedBytes, bytes);
            receivedBytes += bytes;
            isWhole = piece instanceof LastHttpContent;
            if (isWhole && state == State.READING) {
                serveInTurn();
            }
        });
    }

    private void serveInTurn() {
        state = State.SERVING;
        SqsCall served = Objects.requireNonNull(call);
        LoopTime time = Objects.requireNonNull(served.tenancy.share().time());
        if (time.mustWait(() -> attempt(this::serveInTurn))) {
            return;
        }
        long now = loop.clock().nanos();
        byte[] whole = body;
        body = new byte[0];
        connection.socket.countRequest(whole.length);
        if (whole.length <= SqsCall.LOOP_BYTES) {
            Supplier<Prepared> prepared = prepare(served, whole);
            attempt(() -> start(served, prepared.get()));
        } else {
            served.tenancy.share().background().execute(() -> {
                Supplier<Prepared> prepared = prepare(served, whole);
                loop.execute(() -> attempt(() -> start(served, prepared.get())));
            });
        }
        time.worked(now, loop.clock().nanos());
    }

    /** On any thread. What it returns is for the loop, and throws if the request was wrong. The tenant pays either way. */
    private Supplier<Prepared> prepare(SqsCall served, byte[] whole) {
        try {
            signatureCheck.accept(whole);
            WireForm.Parsed parsed = head.form().parse(head, whole);
            Action found = server.action(parsed.action());
            action = parsed.action();
            var prepared = new Prepared(found.kind(), found.preparation().prepare(served, parsed.parameters()));
            parsed.parameters().requireNoOthers();
            return () -> prepared;
        } catch (RuntimeException e) {
            return () -> {
                served.tenancy.allowance().chargeRequest(ApiKeys.FETCH, receivedBytes, 0);
                throw e;
            };
        }
    }

    private void start(SqsCall served, Prepared prepared) {
        ConnectionAllowance allowance = served.tenancy.allowance();
        boolean sends = prepared.kind == Action.Kind.SENDS;
        Objects.requireNonNull(memory).shrinkTo(sends ? 2L * receivedBytes : 0);
        IntSupplier debtMillis = switch (prepared.kind) {
            case SENDS -> () -> receivedBytes > LARGEST_BUT_SENDS_BYTES ? 0 : allowance.waitMillis(ApiKeys.PRODUCE);
            case ADMINISTERS -> allowance::auditWaitMillis;
            case OTHER -> () -> 0;
        };
        afterDebt(debtMillis, () -> {
            allowance.chargeRequest(sends ? ApiKeys.PRODUCE : ApiKeys.FETCH, receivedBytes, 0);
            var _ = prepared.step.start().handle((result, failure) -> {
                SqsException refusal = failure == null ? null : SqsException.from(failure);
                HttpReply reply =
                        refusal == null ? HttpReply.of(head.form(), action, result, newRequestId()) : replyTo(refusal);
                if (refusal == null && prepared.kind == Action.Kind.ADMINISTERS) {
                    CallAudit.done(served, action);
                }
                loop.execute(() -> answer(reply));
                return reply;
            });
        });
    }

    private void attempt(Runnable step) {
        try {
            if (state != State.ENDED) {
                step.run();
            }
        } catch (RuntimeException e) {
            answer(replyTo(SqsException.from(e)));
        }
    }

    private HttpReply replyTo(SqsException refusal) {
        CallAudit.refused(call, connection.socket.client(), action, refusal);
        return HttpReply.of(head.form(), refusal, newRequestId());
    }

    private String newRequestId() {
        return RandomIds.next(loop.clock().random());
    }

    /** A connection that hasn't proved a key gets no second try. */
    private void answer(HttpReply reply) {
        SqsCall served = call;
        boolean mustClose = state != State.SERVING || reply.error() == SqsError.SIGNATURE_DOES_NOT_MATCH;
        boolean isWanted = state != State.ENDED;
        end();
        if (served != null) {
            served.holdForReply(isWanted ? reply.body().length : 0);
        }
        if (isWanted) {
            connection.send(reply, mustClose, () -> {
                if (served != null) {
                    served.holdForReply(0);
                }
            });
        }
    }

    private void end() {
        state = State.ENDED;
        if (memory != null) {
            memory.release();
            memory = null;
        }
    }

    void hurry() {
        if (call != null) {
            call.hurry();
        }
    }

    void hurryIfRevoked() {
        if (call != null && call.hasLostLogin()) {
            call.hurry();
        }
    }

    /** One that is being served keeps its memory until it has ended, or hanging up would be a way to get more. */
    void abandon() {
        hurry();
        if (state != State.SERVING) {
            end();
        }
    }

    boolean isStalled(int seconds) {
        boolean isInTheWay = state == State.READING && memory != null && memory.keepsOthersWaiting();
        return state != State.SERVING
                && seconds
                        > (isInTheWay
                                ? CROWDED_STALL_SECONDS
                                : server.limits.stallTimeout().toSeconds());
    }
}
