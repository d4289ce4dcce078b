package quire.sqs;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.apache.kafka.common.acl.AclOperation;
import quire.kafka.Caller;
import quire.kafka.net.HttpSocket;
import quire.kafka.net.Loop;
import quire.model.RequestCancellation;
import quire.pacing.SocketCancellation;

/** One request that is being served. Any thread may call it, unless a method says otherwise. */
final class SqsCall {
    /** More than this is parsed or written beside the loop. */
    static final int LOOP_BYTES = 64 << 10;

    final Caller caller;
    final String tenant;
    final Tenancy tenancy;
    final HttpSocket socket;
    final RequestCancellation cancellation;

    private final String region;
    private final String origin;
    private final List<String> subjects = new CopyOnWriteArrayList<>();
    private Runnable onHurry = () -> {};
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

    /** Replaces what the reply was held to take of its tenant's memory. */
    void holdForReply(int bytes) {
        tenancy.share().replies().add(bytes - replyBytes);
        replyBytes = bytes;
    }
}
