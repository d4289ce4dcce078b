package quire.kafka.net;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;
import quire.kafka.RequestContext;
import quire.kafka.compat.ClientRole;
import quire.kafka.compat.ClientSoftware;
import quire.kafka.net.share.DiskReadMemory;
import quire.kafka.net.share.ReplyMemory;
import quire.kafka.net.share.RequestMemory;
import quire.kafka.net.share.Share;
import quire.kafka.quota.ConnectionAllowance;
import quire.kafka.screen.ExcessiveRequestException;
import quire.kafka.screen.Screen;
import quire.model.RequestCancellation;
import quire.model.UnexpectedFailure;
import quire.model.codec.Lender;

/** One request's place in its connection's order of replies. For the loop's thread only, unless stated. */
public final class InFlightRequest {
    /** A fetch has no keyed lists and its session merges repeats, so a consumer that lists all its partitions is spared. */
    private static final int FEW_FETCH_ITEMS = 4096;

    final ApiChannel channel;
    private final Connection connection;
    private final RequestHeader header;
    private final RequestCost cost;
    private final RequestMemory.Reservation memory;
    private final Share share;
    private final RequestCancellation cancellation;
    private final boolean wasLeftUnread;
    /** What its own latest charge left its tenant owing. */
    private volatile int admittedDebtMillis;

    private boolean finished;
    private boolean waitsForOtherClients;
    private @Nullable Reply reply;
    private volatile boolean large;
    private volatile boolean outlivesClient;

    InFlightRequest(
            Connection connection,
            ApiChannel channel,
            RequestHeader header,
            RequestCost cost,
            RequestMemory.Reservation memory) {
        this.connection = connection;
        this.channel = channel;
        this.header = header;
        this.cost = cost;
        this.memory = memory;
        share = connection.share();
        cancellation = connection.hangUps.cancellation(channel.route);
        wasLeftUnread = channel.wasLeftUnread;
        admittedDebtMillis = allowance().chargeRequest(header.apiKey(), cost.frameBytes(), cost.items());
    }

    public RequestHeader header() {
        return header;
    }

    public short version() {
        return header.apiVersion();
    }

    public ClientSession session() {
        return connection.session;
    }

    public ConnectionAllowance allowance() {
        return connection.allowance;
    }

    public Loop loop() {
        return connection.loop;
    }

    /** @throws org.apache.kafka.common.errors.InvalidRequestException if the body is malformed or excessive */
    public <R extends ApiMessage> R parse(R empty, ByteBuffer body) {
        return cost.items() <= (header.apiKey() == ApiKeys.FETCH ? FEW_FETCH_ITEMS : Screen.FEW_ITEMS)
                ? Codec.parseScreened(empty, body, version())
                : Codec.parse(empty, body, version(), partitionsToAllowFor());
    }

    /** Only while its endpoint is being given its body. */
    public Lender bufferOwner() {
        return connection.buffer.owner(loop().loans);
    }

    /** Crowded keys take long to parse, so a tenant gets no allowance for them on the loop. */
    long partitionsToAllowFor() {
        return allowance().isTenants() && loop().isCurrentThread()
                ? 0
                : allowance().maxPartitions();
    }

    public ReplyMemory replies() {
        return share.replies();
    }

    public DiskReadMemory diskReads() {
        return share.diskReads();
    }

    /** The most partitions that its client may have an event loop go through at once. */
    public int maxItemsOnLoop() {
        return RequestCost.maxItemsOnLoop(allowance());
    }

    /** Whether its client has gone. Any thread may call this. */
    public boolean isAbandoned() {
        return !connection.isConnected();
    }

    /** For a write that wants no reply. It goes on waiting for debts when its client has gone. */
    public void outliveClient() {
        outlivesClient = true;
    }

    /** Whether its client has gone, and no longer wants it carried out. Any thread may call this. */
    public boolean isGivenUp() {
        return isAbandoned() && !outlivesClient;
    }

    /** Whether a group's member keeps its session alive over the same connection. */
    public boolean isFromMember() {
        return connection.servesAMember();
    }

    /** Whether it has waited in its socket for a debt. */
    public boolean wasLeftUnread() {
        return wasLeftUnread;
    }

    /** For a write that wants a reply, and whose client may have given up unseen. If so, the connection is closed instead. */
    public void ifClientStillWaits(Runnable task) {
        connection.hangUps.probeClient(guarded(() -> {
            if (cancellation.isGone()) {
                allowance().refundWrite(cost.frameBytes());
                giveUp("it left while its tenant was over its quota");
            } else {
                task.run();
            }
        }));
    }

    /** Like {@link #isAbandoned}, for a caller that outlasts the request and shouldn't keep it in memory. */
    public BooleanSupplier hangUp() {
        Connection own = connection;
        return () -> !own.isConnected();
    }

    /** Of the whole connection. */
    public RequestBacklog backlog() {
        return new RequestBacklog(connection);
    }

    /** Any thread may call this. */
    public RequestContext context() {
        Executor background = this::inBackground;
        return new RequestContext(
                header,
                connection.client,
                session().caller().principal(),
                large ? background : loop(),
                background,
                allowance(),
                connection::isConnected,
                cancellation,
                connection.software,
                connection.standsIn,
                connectedNanos());
    }

    public long connectedNanos() {
        return connection.openedNanos;
    }

    public ClientSoftware software() {
        return connection.software;
    }

    /** Any thread may call this. */
    public ClientRole role() {
        return connection.role;
    }

    /** Has its connection end with a reset, rather than in good order. */
    public void resetOnClose() {
        connection.resetOnClose();
    }

    /** Unless another request comes first. Any thread may call this. */
    public void closeIfIdleFor(int seconds) {
        connection.idleLimitSeconds = seconds;
    }

    void noteGreeting(String name, String release) {
        connection.software = new ClientSoftware(version(), name, release);
    }

    /** Has the reply encoded in the background. Any thread may call this. */
    public void expectLargeReply() {
        large = true;
    }

    boolean isLarge() {
        return large;
    }

    /** Runs the task once the caller has memory for a reply and is out of debt, and charges it for the time. */
    void inBackground(Runnable task) {
        share.background()
                .execute(
                        () -> {
                            long began = loop().clock().threadCpuNanos();
                            guarded(task).run();
                            allowance().chargeTime(loop().clock().threadCpuNanos() - began);
                            admittedDebtMillis = allowance().workDebtMillis(header.apiKey());
                        },
                        () -> !isAbandoned() && (replies().isExhausted() || isInDebtToOthers()));
    }

    /** A request that has been let in is seen through, unless its tenant's others have since run up a debt. */
    private boolean isInDebtToOthers() {
        return allowance().workDebtMillis(header.apiKey()) > admittedDebtMillis;
    }

    boolean isInBackground() {
        return share.background().isRunningOnThisThread();
    }

    /** Runs a long check of batches beside the loop. */
    public void inspect(Runnable task) {
        share.inspector().execute(guarded(task), () -> !isGivenUp() && isInDebtToOthers());
    }

    /** Takes over any {@link PooledRecords} in the response. */
    public void reply(ApiMessage response) {
        reply(response, version());
    }

    /** For a response that is sent again and again, with a cache that is kept for it. */
    public void reply(ApiMessage response, ObjectSerializationCache sizes) {
        finish(encode(response, sizes, response.size(sizes, version())));
    }

    void reply(ApiMessage response, short version) {
        var sizes = new ObjectSerializationCache();
        finish(encode(response, version, sizes, response.size(sizes, version)));
    }

    /** Any thread may call this. */
    Reply encode(ApiMessage response, ObjectSerializationCache sizes, int bytes) {
        return encode(response, version(), sizes, bytes);
    }

    private Reply encode(ApiMessage response, short version, ObjectSerializationCache sizes, int bytes) {
        noteRefusals(response, version, bytes);
        return Reply.encode(header, response, version, sizes, bytes, loop().allocator());
    }

    /** For a response without records. Any thread may call this. */
    Reply encodeEdited(ApiMessage response, ObjectSerializationCache sizes, int bytes, UnaryOperator<ByteBuffer> edit) {
        noteRefusals(response, version(), bytes);
        ByteBuffer body = ByteBuffer.allocate(bytes);
        response.write(new ByteBufferAccessor(body), sizes, version());
        return Reply.copy(header, edit.apply(body.flip()), loop().allocator());
    }

    private void noteRefusals(ApiMessage response, short version, int bytes) {
        int throttleMillis = Math.max(debtMillis(), allowance().repaymentMillis());
        if (throttleMillis > 0) {
            ThrottleNotice.add(response, version, silenceMillis(throttleMillis));
            loop().counters.throttled.increment();
            if (header.apiKey() == ApiKeys.PRODUCE) {
                connection.throttle.noteThrottleTime(throttleMillis);
            }
        }
        if (allowance().isTenants()) {
            var notes = new RefusalNotes(
                    session().caller(),
                    header.apiKey(),
                    header.clientId(),
                    allowance().refusals());
            notes.search(response, bytes);
            if (throttleMillis > 0) {
                notes.noteThrottling(allowance().quotaInDebt(header.apiKey()));
            }
        }
    }

    /** A client may send nothing for as long as it is told, not even acknowledgements or heartbeats. */
    private int silenceMillis(int debtMillis) {
        if (header.apiKey() == ApiKeys.SHARE_FETCH) {
            return channel.route.waitMillis(allowance());
        }
        return isFromMember() && header.apiKey() != ApiKeys.PRODUCE ? 0 : debtMillis;
    }

    /** See {@link ClientSession#sendsBareSasl}. */
    public void replyBare(byte[] token) {
        finish(Reply.bare(token, loop().allocator()));
    }

    /** Answers a request that {@link #parse} found excessive. */
    public void refuse(ByteBuffer body, ExcessiveRequestException reason) {
        ApiMessage response;
        try {
            response = Codec.errorReply(this, body, reason);
        } catch (RuntimeException _) {
            // A write that wants no reply has no error reply either.
            giveUp(reason.toString());
            return;
        }
        reply(response);
    }

    public void finishWithoutReply() {
        finish(null);
    }

    /** Stops charging the connection for the request, because nothing of it is kept. */
    public void releaseRequest() {
        memory.release();
    }

    /** For a request that makes more of what it was sent. */
    public RequestMemory.Reservation memory() {
        return memory;
    }

    /** From here on it holds little, and nothing once its client has gone. */
    void waitForOtherClients() {
        waitsForOtherClients = true;
        memory.shrinkTo(isAbandoned() ? 0 : cost.memoryToWait());
    }

    void clientLeft() {
        if (waitsForOtherClients) {
            releaseRequest();
        }
    }

    /** Keeps the connection's later requests from starting until {@link #letOthersStart}. */
    public void holdOthersBack() {
        connection.hold(true);
    }

    public void letOthersStart() {
        connection.hold(false);
    }

    /** Leaves the connection's next request of this kind unread for up to so long. */
    public void pauseItsKind(long millis) {
        channel.pause(millis);
    }

    private int debtMillis() {
        boolean isFetch = header.apiKey() == ApiKeys.FETCH || header.apiKey() == ApiKeys.SHARE_FETCH;
        return Math.max(
                channel.route.waitMillis(allowance()), isFetch ? allowance().fetchHoldMillis() : 0);
    }

    /** Runs the task on the loop, once the debt that holds up such requests is paid, or no answer is awaited any more. */
    public void afterDebt(Runnable task) {
        after(this::debtMillis, task);
    }

    /** The same for a write that has met a debt only now that its topics are known. */
    public void afterDebt(int timeoutMillis, boolean isIdempotent, Runnable task) {
        var head = new ProduceHead(version(), !outlivesClient, timeoutMillis, isIdempotent);
        after(() -> connection.throttle.debtMillis(channel, head), task);
    }

    private void after(IntSupplier wait, Runnable task) {
        int waitMillis = isFinished() || isGivenUp() ? 0 : wait.getAsInt();
        if (waitMillis == 0) {
            task.run();
        } else {
            loop().timers()
                    .set(
                            new LongPollTimers.Alarm(() -> after(wait, task)),
                            Math.min(waitMillis, Throttle.RECHECK_QUOTA_MILLIS));
        }
    }

    /** Closes the connection once the replies that are ready have been sent. Any thread may call this. */
    public void dismissClient() {
        loop().execute(connection::dismissForGood);
    }

    /**
     * Dismisses a client so that it asks another node, unless it is {@link #spareConnection spared} for now, or has
     * {@link DisconnectThrottle only just come back}.
     */
    public void sendClientAway() {
        dismissIf(connection::mayBeSentAway);
    }

    /** For a client that nothing else tells of a refusal. */
    public void sendClientAwayUnlessSpared() {
        dismissIf(() -> !connection.isSpared());
    }

    private void dismissIf(BooleanSupplier condition) {
        loop().execute(() -> {
            if (condition.getAsBoolean()) {
                var _ = connection.dismiss();
            }
        });
    }

    /** On the loop. The request has got to a journal that this node serves. */
    public void noteServed() {
        connection.wasServed = true;
    }

    /**
     * On the loop. A batch that is refused as early gets in only by a retry on the same connection, so each connection has a
     * few seconds, once, in which its client isn't sent away.
     */
    public void spareConnection() {
        connection.spareOnce();
    }

    /**
     * Answers with what {@code start} gives for a copy of the body. It runs in the background if the request is large,
     * and throws only what {@link #parse} does.
     */
    public void handle(
            ByteBuffer body, boolean largeAnyway, Function<ByteBuffer, CompletableFuture<? extends ApiMessage>> start) {
        new AsyncCall(this, body)
                .start(largeAnyway || (allowance().isTenants() && cost.items() > Screen.FEW_ITEMS), start);
    }

    /** Closes the connection, and starts nothing more of what it has sent. */
    public void giveUp(String reason) {
        connection.drop(reason);
        finishWithoutReply();
    }

    /** For a step that nobody waits for. If it throws, the client hears by a close, instead of waiting for ever. */
    public Runnable guarded(Runnable step) {
        return () -> {
            try {
                step.run();
            } catch (RuntimeException e) {
                UnexpectedFailure.reportIfBug(e);
                giveUpSoon(e);
            }
        };
    }

    /** The same for the end of a chain of futures. */
    public void giveUpIfFails(CompletableFuture<?> steps) {
        var _ = steps.whenComplete((_, failure) -> {
            if (failure != null) {
                giveUpSoon(failure);
            }
        });
    }

    private void giveUpSoon(Throwable failure) {
        loop().execute(() -> giveUp(failure.toString()));
    }

    void finishFromAnyThread(@Nullable Reply encoded) {
        if (loop().isCurrentThread()) {
            finish(encoded);
        } else {
            loop().execute(() -> finish(encoded));
        }
    }

    private void finish(@Nullable Reply encoded) {
        if (finished) {
            // It was given up while part of its work was under way.
            if (encoded != null) {
                encoded.release();
            }
            return;
        }
        finished = true;
        reply = encoded;
        releaseRequest();
        connection.finished(this);
    }

    boolean isFinished() {
        return finished;
    }

    @Nullable
    Reply encodedReply() {
        return reply;
    }
}
