package quire.sqs;

import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.kafka.net.Loop;
import quire.kafka.net.share.LoopTime;
import quire.kafka.net.share.RequestMemory;
import quire.model.WatchedFuture;

/** One request, from its head to its reply. For the connection's loop. */
final class Exchange {
    private enum State {
        /** It waits for a controller's word, a quota or memory, and nothing more is read. */
        WAITING,
        READING,
        SERVING,
        ENDED
    }

    private record Prepared(Action.Kind kind, int values, Action.Step step) {}

    private final SqsConnection connection;
    private final SqsServer server;
    private final Loop loop;
    private final RequestHead head;
    private final RequestBody body = new RequestBody();
    private State state = State.WAITING;
    private Authenticator.@Nullable Identity identity;

    /** Null if the connection was its tenant's before this request. */
    private @Nullable UnprovedRequest unproved;

    /** Both are null until the connection is its tenant's. */
    private @Nullable SqsCall call;

    private @Nullable Admission admission;
    private volatile String action = "";
    private volatile boolean administers;

    Exchange(SqsConnection connection, RequestHead head) {
        this.connection = connection;
        this.server = connection.server;
        this.loop = connection.socket.loop();
        this.head = head;
    }

    void begin() {
        attempt(() -> {
            head.requireServable();
            if (connection.authenticator.identify(head) instanceof Authenticator.Identity claimed) {
                onIdentified(claimed);
            } else {
                var _ = server.locator
                        .syncPatiently()
                        .thenAcceptAsync(synced -> attempt(() -> identifyAgain(synced)), loop);
            }
        });
        if (state == State.WAITING) {
            connection.read(false);
        }
    }

    /** Clients take a refusal as final, and this node may not have heard of a new login. */
    private void identifyAgain(boolean isCurrent) {
        if (!(connection.authenticator.identify(head) instanceof Authenticator.Identity claimed)) {
            throw isCurrent ? connection.authenticator.refusal() : SqsException.noController();
        }
        onIdentified(claimed);
    }

    private void onIdentified(Authenticator.Identity claimed) {
        identity = claimed;
        if (connection.hasProved(claimed)) {
            admit(claimed);
        } else {
            unproved = new UnprovedRequest(
                    connection.socket, claimed.tenant(), head.bodyBytes(), body, () -> attempt(this::read));
            unproved.begin();
        }
    }

    private void prove(Authenticator.Identity claimed) {
        claimed.check().accept(body::sha256);
        admit(claimed);
    }

    private void admit(Authenticator.Identity proved) {
        state = State.WAITING;
        String origin = (server.tls == null ? "http://" : "https://") + head.header("host");
        call = new SqsCall(proved, connection.tenancyFor(proved), connection.socket, origin);
        if (!body.isKept()) {
            throw SqsError.REQUEST_THROTTLED.because(
                    "The node had no room for so large a first request on a connection. Send it again.");
        }
        admission = new Admission(call, head, this::attempt, () -> {
            if (unproved != null) {
                unproved.end();
            }
            read();
        });
        admission.tryToEnter();
    }

    private void read() {
        state = State.READING;
        body.expect(head.bodyBytes());
        connection.requestPace.restart();
        connection.read(true);
        if (body.isWhole()) {
            onWhole();
        } else if (HttpUtil.is100ContinueExpected(head.http())) {
            connection.askForBody();
        }
    }

    void take(HttpContent piece) {
        if (!body.isWhole()) {
            attempt(() -> {
                connection.onBodyBytes(piece.content().readableBytes(), memory());
                body.add(piece);
                if (body.isWhole() && state == State.READING) {
                    onWhole();
                }
            });
        }
    }

    private void onWhole() {
        if (call == null) {
            prove(Objects.requireNonNull(identity));
        } else {
            serveInTurn(call);
        }
    }

    private void serveInTurn(SqsCall served) {
        state = State.SERVING;
        LoopTime time = Objects.requireNonNull(served.tenancy.share().time());
        if (time.mustWait(() -> attempt(() -> serveInTurn(served)))) {
            return;
        }
        long now = loop.clock().nanos();
        byte[] whole = body.take();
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
            if (unproved == null) {
                Objects.requireNonNull(identity).check().accept(() -> Digests.sha256(whole));
            }
            WireForm.Parsed parsed = head.form().parse(head, whole);
            Action found = server.action(parsed.action());
            action = parsed.action();
            administers = found.kind() == Action.Kind.ADMINISTERS;
            int values = parsed.parameters().countValues();
            var prepared =
                    new Prepared(found.kind(), values, found.preparation().prepare(served, parsed.parameters()));
            parsed.parameters().requireNoOthers();
            return () -> prepared;
        } catch (RuntimeException e) {
            return () -> {
                Objects.requireNonNull(admission).chargeRefused();
                throw e;
            };
        }
    }

    private void start(SqsCall served, Prepared prepared) {
        Objects.requireNonNull(admission).start(prepared.kind, prepared.values, () -> carryOut(served, prepared));
    }

    /** A request that a cut has held up may be followed by its client's hang-up, which its action looks for. */
    private void carryOut(SqsCall served, Prepared prepared) {
        int millisInDoubt = prepared.kind.isHarmfulIfLate() ? connection.lateBytes.millisInDoubt(System.nanoTime()) : 0;
        if (millisInDoubt > 0) {
            var _ = loop.after(millisInDoubt, () -> attempt(() -> carryOut(served, prepared)));
            return;
        }
        var _ = startWhenCurrent(prepared.step)
                .handle((result, failure) -> replyTo(served, result, failure))
                .exceptionally(failure -> refuse(SqsException.from(failure)))
                .thenAccept(reply -> loop.execute(() -> answer(reply)));
    }

    /** A node that has stood still may have missed any change, such as one of the queue's attributes. */
    private CompletableFuture<Map<String, Object>> startWhenCurrent(Action.Step step) {
        if (server.locator.broker().hasJustWoken()) {
            return server.locator
                    .syncPatiently()
                    .thenComposeAsync(
                            isCurrent ->
                                    isCurrent ? step.start() : WatchedFuture.failedFuture(SqsException.noController()),
                            loop);
        }
        try {
            return step.start();
        } catch (RuntimeException e) {
            return WatchedFuture.failedFuture(e);
        }
    }

    /** On any thread. */
    private HttpReply replyTo(SqsCall served, Map<String, Object> result, @Nullable Throwable failure) {
        SqsException refusal = failure == null ? null : SqsException.from(failure);
        if (administers) {
            server.audit.served(served, action, refusal);
        } else if (refusal != null) {
            server.audit.refused(served, action, false, refusal);
        }
        return refusal == null ? HttpReply.of(head.form(), action, result, newRequestId()) : refuse(refusal);
    }

    private void attempt(Runnable step) {
        try {
            if (state != State.ENDED) {
                step.run();
            }
        } catch (RuntimeException e) {
            SqsException refusal = SqsException.from(e);
            if (call == null) {
                server.audit.refusedStranger(identity, connection.socket.client(), refusal);
            } else {
                server.audit.refused(call, action, administers, refusal);
            }
            answer(refuse(refusal));
        }
    }

    private HttpReply refuse(SqsException refusal) {
        return HttpReply.of(head.form(), refusal, newRequestId());
    }

    private String newRequestId() {
        return RandomIds.next(loop.clock().random());
    }

    /** A connection that hasn't proved a key gets no second try. */
    private void answer(HttpReply reply) {
        SqsCall served = call;
        boolean mustClose = served == null || !body.isWhole() || reply.error() == SqsError.SIGNATURE_DOES_NOT_MATCH;
        boolean isWanted = state != State.ENDED;
        end();
        if (served != null) {
            served.holdForReply(reply.body().length);
        }
        Consumer<Boolean> onEnded = isSent -> {
            if (served != null) {
                served.onReplyEnded(isSent);
            }
        };
        if (isWanted) {
            connection.send(reply, mustClose, onEnded);
        } else {
            onEnded.accept(false);
        }
    }

    private void end() {
        state = State.ENDED;
        body.stopKeeping();
        if (unproved != null) {
            unproved.end();
        }
        if (admission != null) {
            admission.end();
        }
    }

    private RequestMemory.@Nullable Reservation memory() {
        return admission != null ? admission.memory() : unproved != null ? unproved.memory() : null;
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

    /** The time that it has waited for the node isn't held against its client. */
    boolean isStalled() {
        return state == State.READING && connection.requestPace.isOverdue(memory());
    }
}
