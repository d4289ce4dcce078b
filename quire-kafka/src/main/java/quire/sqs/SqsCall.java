package quire.sqs;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.apache.kafka.common.acl.AclOperation;
import quire.kafka.Caller;
import quire.kafka.net.HttpSocket;
import quire.kafka.net.Loop;
import quire.kafka.net.share.ReplyMemory;
import quire.model.RequestCancellation;
import quire.model.WatchedFuture;
import quire.pacing.SocketCancellation;

/** One request that is being served. Any thread may call it, unless a method says otherwise. */
final class SqsCall {
    /** More than this is parsed or written beside the loop. */
    static final int LOOP_BYTES = 64 << 10;

    /** How long it waits for a quota, or for room for its reply. That is well within SDKs' timeouts, even with a long poll after it. */
    static final int PATIENCE_MILLIS = 8000;

    static final String NO_ROOM_FOR_REPLIES =
            "The node's memory for replies is full, since this tenant's clients, or many others', leave theirs unread.";

    final Caller caller;
    final String tenant;
    final Tenancy tenancy;
    final HttpSocket socket;
    final RequestCancellation cancellation;

    private final String region;
    private final String origin;
    private final List<String> subjects = new CopyOnWriteArrayList<>();
    private volatile String changes = "";
    private Runnable onHurry = () -> {};
    private Runnable onUnsent = () -> {};
    private boolean isHurried;
    private int replyBytes;

    /** @param origin the scheme and the host that the client has used */
    SqsCall(Authenticator.Identity identity, Tenancy tenancy, HttpSocket socket, String origin) {
        this.caller = identity.caller();
        this.tenant = identity.tenant();
        this.region = identity.region();
        this.tenancy = tenancy;
        this.socket = socket;
        this.origin = origin;
        this.cancellation = new SocketCancellation(socket.channel());
    }

    Loop loop() {
        return socket.loop();
    }

    /** Where to work on so many bytes, from the loop. */
    Executor executorFor(int bytes) {
        return bytes > LOOP_BYTES ? tenancy.share().background() : Runnable::run;
    }

    /** The topic for a queue's name, which is noted for the audit log. */
    String topicName(String queueName) {
        subjects.add(tenant + "." + queueName);
        return subjects.getLast();
    }

    /** The first topic that the request has named, or empty. */
    String subject() {
        return subjects.isEmpty() ? "" : subjects.getFirst();
    }

    /** For the audit log. */
    void noteChanges(Map<String, String> attributes) {
        changes = attributes.isEmpty() ? "" : " " + attributes;
    }

    String changes() {
        return changes;
    }

    String urlOf(String topicName) {
        return origin + "/" + tenant + "/" + QueueNames.ofTopic(topicName);
    }

    String arnOf(String topicName) {
        return "arn:aws:sqs:" + region + ":" + tenant + ":" + QueueNames.ofTopic(topicName);
    }

    boolean hasLostLogin() {
        return !caller.isCurrent() || caller.isRevoked();
    }

    boolean may(AclOperation operation, String topicName) {
        return !hasLostLogin() && caller.mayOnTopic(operation, topicName);
    }

    /** For the loop, as are the rest. */
    void whenHurried(Runnable action) {
        onHurry = action;
        if (isHurried) {
            action.run();
        }
    }

    /** Ends a long poll's wait. */
    void hurry() {
        if (!isHurried) {
            isHurried = true;
            onHurry.run();
        }
    }

    /** Completes on the loop, once its tenant's memory holds so much for the reply. It fails if that takes long, or the client leaves. */
    CompletableFuture<Void> reserveReply(int mostBytes) {
        ReplyMemory replies = tenancy.share().replies();
        if (replies.affords(mostBytes)) {
            holdForReply(mostBytes);
            return WatchedFuture.completedFuture(null);
        }
        CompletableFuture<Void> reserved = new WatchedFuture<>();
        Runnable turn = () -> {
            holdForReply(mostBytes);
            reserved.complete(null);
        };
        Runnable giveUp = () -> reserved.completeExceptionally(SqsError.REQUEST_THROTTLED.because(NO_ROOM_FOR_REPLIES));
        replies.joinLineToBuild(turn);
        Runnable cancelTimer = loop().after(PATIENCE_MILLIS, giveUp);
        whenHurried(giveUp);
        return reserved.whenComplete((_, _) -> {
            replies.leaveLineToBuild(turn);
            cancelTimer.run();
        });
    }

    /** The action runs if the connection closes before it has taken the whole reply, which its client then can't have. */
    void ifUnsent(Runnable action) {
        onUnsent = action;
    }

    void onReplyEnded(boolean isSent) {
        holdForReply(0);
        if (!isSent) {
            onUnsent.run();
        }
    }

    /** Replaces what the reply was held to take of its tenant's memory. */
    void holdForReply(int bytes) {
        tenancy.share().replies().add(bytes - replyBytes);
        replyBytes = bytes;
    }
}
