package quire.feature.queues;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.SqsCalls.Leader;
import quire.model.Ticks;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;
import quire.spi.NodeContext;
import quire.spi.PeerCalls;

/**
 * One SQS request, from its first try to its answer. A try that its leader has refused outright is made again. One that may have taken
 * effect is <b>in doubt</b>, and what follows depends on the request's {@link Kind}. After it, no answer says that nothing was done.
 */
final class SqsOperation {
    private static final int HOLD_TICKS = Ticks.ofMillis(10_000);

    /** Longer than a leader takes to refuse what it can't commit. */
    static final int SILENCE_MILLIS = 4000;

    private static final int SILENCE_TICKS = Ticks.ofMillis(SILENCE_MILLIS);

    /** How often a receive is sent again under its id. */
    private static final int ENQUIRY_TICKS = Ticks.ofMillis(1500);

    /** A reply that comes after its request has ended still has its messages given back. */
    private static final PeerCalls.Patience PATIENCE = new PeerCalls.Patience(6L * HOLD_TICKS, 1);

    enum Kind {
        /** More tries change nothing, whenever they arrive: a count, a deletion, a withdrawal or a {@linkplain BatchNumbers numbered} send. */
        REPEATABLE,
        /** A purge or a change of visibility could undo a later request. So each try needs a {@linkplain Permits permit}, and follows the last one's answer or epoch. */
        CHANGE,
        /** The next delivery gets the same number, so a try in doubt is the last. */
        GIVE_BACK,
        /** A try in doubt is {@linkplain OpenReceives withdrawn} before the next. Until the cluster's version allows that, silence ends it. */
        RECEIVE
    }

    /** @param sendBytes 0 unless it carries a batch */
    record Order(Kind kind, int sendBytes, Function<SqsMessage.Envelope, SqsMessage.Request> request) {
        Order(Kind kind, Function<SqsMessage.Envelope, SqsMessage.Request> request) {
            this(kind, 0, request);
        }

        boolean isLargeSend() {
            return sendBytes > SqsMessage.SMALL_BYTES;
        }
    }

    private record Permit(Leader from, long value) {}

    private final SqsCalls calls;
    private final NodeContext node;
    private final Topic topic;
    private final SqsDesk.Client client;
    private final Order order;
    private final Consumer<SqsAnswer> done;
    private final long deadlineTick;

    /** Those that were given up, and whose success would still answer the request. */
    private final List<PeerCalls.Call> earlierCalls = new ArrayList<>(0);

    private @Nullable Attempt awaited;

    private boolean hasTryInDoubt;

    private SqsResult lastRefusal = SqsResult.UNAVAILABLE;
    private boolean isDone;

    SqsOperation(SqsCalls calls, Topic topic, SqsDesk.Client client, Order order, Consumer<SqsAnswer> done) {
        this.calls = calls;
        this.node = calls.node;
        this.topic = topic;
        this.client = client;
        this.order = order;
        this.done = done;
        this.deadlineTick = calls.currentTick() + HOLD_TICKS;
    }

    boolean isOverdue() {
        return calls.currentTick() >= deadlineTick;
    }

    void endUnlessTrying() {
        if (awaited == null) {
            finish(SqsAnswer.of(lastRefusal));
        }
    }

    /** This node's own requests go on, since they give messages back. */
    void endForStop() {
        if (calls.hasStopped(client)) {
            if (awaited instanceof Attempt attempt) {
                attempt.noteDoubt();
            }
            finish(SqsAnswer.of(SqsResult.UNAVAILABLE));
        }
    }

    void tryNow() {
        tryWith(null);
    }

    private void tryWith(@Nullable Permit permit) {
        if (isDone) {
            return;
        }
        Leader leader = calls.leaderOf(topic);
        SqsResult admission = client.admit();
        if (isOverdue() || calls.hasStopped(client)) {
            finish(SqsAnswer.of(lastRefusal));
        } else if (admission != SqsResult.OK) {
            take(SqsAnswer.of(admission));
        } else if (leader.equals(Leader.OF_DELETED_TOPIC)) {
            finish(SqsAnswer.of(SqsResult.NO_QUEUE));
        } else if (leader.node() == JournalRow.NOBODY
                || !node.cluster().versions().allows(SqsMessage.FIRST_VERSION)
                || (order.kind == Kind.RECEIVE && calls.receives.isWithdrawing(topic))) {
            take(SqsAnswer.of(SqsResult.UNAVAILABLE));
        } else if (order.kind != Kind.RECEIVE && !order.isLargeSend()) {
            new Attempt(leader, null, permit != null && permit.from.equals(leader) ? permit.value : Permits.NONE)
                    .start();
        } else {
            var path = new CallWindows.Path(topic.tenant(), leader.node(), order.isLargeSend());
            if (calls.windows.enter(path, topic.partitionId(0), order.sendBytes, this::tryNow)
                    instanceof CallWindows.Place place) {
                new Attempt(leader, place, Permits.NONE).start();
            }
        }
    }

    private void take(SqsAnswer answer) {
        if (answer.result().isWorthRetrying()) {
            lastRefusal = answer.result();
            calls.rest(this, topic);
        } else {
            finish(answer);
        }
    }

    private void finish(SqsAnswer answer) {
        if (isDone) {
            return;
        }
        isDone = true;
        calls.onFinished(this);
        earlierCalls.forEach(PeerCalls.Call::end);
        if (awaited instanceof Attempt attempt) {
            attempt.call.end();
            attempt.stopAwaiting();
        }
        done.accept(mayBeUntrue(answer) ? SqsAnswer.of(SqsResult.UNAVAILABLE) : answer);
    }

    /** Whether it denies what a try in doubt may have done. A receive's answer says only what the queue has to give now. */
    private boolean mayBeUntrue(SqsAnswer answer) {
        return hasTryInDoubt
                && order.kind != Kind.RECEIVE
                && answer.result() != SqsResult.NO_QUEUE
                && (answer.result() != SqsResult.OK || !answer.notInFlight().isEmpty());
    }

    private final class Attempt implements PeerCalls.Caller<SqsMessage.Reply> {
        final PeerCalls.Call call;
        private final Leader leader;
        private final CallWindows.@Nullable Place place;
        private final long metadataVersion = node.cluster().version();
        private final boolean isWithdrawable;
        private final boolean asksPermit;
        private final SqsMessage.Request request;
        private int silentTicks;
        private boolean isSent;

        Attempt(Leader leader, CallWindows.@Nullable Place place, long permit) {
            this.leader = leader;
            this.place = place;
            this.call = node.calls().open(SqsMessage.Reply.class, PATIENCE, this);
            boolean isAtVersion4 = node.cluster().versions().allows(SqsMessage.Withdraw.FIRST_VERSION);
            this.isWithdrawable = order.kind == Kind.RECEIVE && isAtVersion4;
            this.asksPermit = order.kind == Kind.CHANGE && isAtVersion4 && permit == Permits.NONE;
            var envelope = new SqsMessage.Envelope(
                    call.id(),
                    topic.partitionId(0),
                    leader.epoch(),
                    metadataVersion,
                    isWithdrawable ? calls.receives.open(topic, call.id()) : 0,
                    permit);
            this.request = asksPermit ? new SqsMessage.AskPermit(envelope) : order.request.apply(envelope);
        }

        void start() {
            awaited = this;
            if (order.isLargeSend()) {
                calls.links.book(leader.node(), topic.tenant(), order.sendBytes, this::isAwaited, booking -> {
                    send();
                    booking.release();
                });
            } else {
                send();
            }
        }

        private void send() {
            isSent = true;
            node.network().send(leader.node(), request);
        }

        private boolean isAwaited() {
            return awaited == this;
        }

        void stopAwaiting() {
            awaited = null;
            if (place != null) {
                place.release();
            }
        }

        @Override
        public void onReply(PeerCalls.Call replied, int from, SqsMessage.Reply reply) {
            call.end();
            SqsAnswer answer = reply.answer();
            if (!isAwaited()) {
                calls.giveBack(topic, answer.deliveries());
                if (answer.result() == SqsResult.OK && order.kind == Kind.REPEATABLE) {
                    finish(answer);
                }
                return;
            }
            boolean isRefused = answer.result() == SqsResult.UNAVAILABLE;
            // A later run of that node can't know what this one did with an earlier copy of the request.
            boolean isInDoubt = isRefused
                    && !asksPermit
                    && reply.refusedBy() != leader.member().incarnation();
            if (isInDoubt) {
                noteDoubt();
            } else if (isWithdrawable) {
                calls.receives.close(topic, call.id());
            }
            if (place != null) {
                place.noteReply(answer.sizeBytes());
            }
            stopAwaiting();
            if (isInDoubt && order.kind == Kind.GIVE_BACK) {
                finish(answer);
            } else if (isRefused && node.cluster().version() != metadataVersion) {
                tryNow();
            } else if (asksPermit && answer.result() == SqsResult.OK) {
                tryWith(new Permit(leader, reply.permit()));
            } else {
                take(answer);
            }
        }

        void noteDoubt() {
            if (isWithdrawable) {
                call.end();
                calls.receives.abandon(topic, call.id());
            } else if (!asksPermit) {
                hasTryInDoubt = true;
            }
        }

        @Override
        public void onRepeat(PeerCalls.Call repeated) {
            if (!isAwaited()) {
                return;
            }
            Leader now = calls.leaderOf(topic);
            if (!isSent) {
                if (isOverdue() || !now.equals(leader)) {
                    call.end();
                    stopAwaiting();
                    tryNow();
                }
                return;
            }
            silentTicks++;
            if (hasWaitedEnough(now)) {
                giveUp(now);
            } else if (isWithdrawable && silentTicks % ENQUIRY_TICKS == 0) {
                // Its leader carries it out if the first copy was lost, and otherwise says if it has replied.
                node.network().send(leader.node(), request);
            }
        }

        private boolean hasWaitedEnough(Leader now) {
            boolean isSafeToRepeat = order.kind == Kind.REPEATABLE || isWithdrawable || asksPermit;
            if (!now.member().equals(leader.member())
                    && (isSafeToRepeat || !node.cluster().topology().isRunning(leader.member()))) {
                return true;
            }
            // Another try would only join the same queue of large messages.
            boolean mayBeOnItsWay = now.equals(leader)
                    && (order.kind == Kind.RECEIVE
                            || (order.isLargeSend() && node.network().isLinkFull(leader.node())));
            return silentTicks >= SILENCE_TICKS && (isOverdue() || !mayBeOnItsWay);
        }

        private void giveUp(Leader now) {
            boolean mayTryAgain = switch (order.kind) {
                case REPEATABLE -> true;
                case CHANGE -> asksPermit || now.epoch() != leader.epoch();
                case GIVE_BACK -> false;
                case RECEIVE -> isWithdrawable;
            };
            lastRefusal = SqsResult.UNAVAILABLE;
            noteDoubt();
            if (order.kind != Kind.RECEIVE) {
                earlierCalls.add(call);
            }
            stopAwaiting();
            if (mayTryAgain) {
                tryNow();
            } else {
                finish(SqsAnswer.of(SqsResult.UNAVAILABLE));
            }
        }
    }
}
