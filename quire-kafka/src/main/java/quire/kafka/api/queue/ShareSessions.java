package quire.kafka.api.queue;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ShareRequestMetadata;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueWorker;
import quire.kafka.Caller;
import quire.kafka.api.fetch.CursorAllowance;
import quire.kafka.cluster.PartitionRef;

/** A node's share sessions. Any thread may call it, and each refusal is thrown as the error for the client. */
final class ShareSessions {
    private static final int MAX_PER_CONNECTION = 1000;
    private static final int MAX_ID_CHARACTERS = 1088;

    /** What a session takes besides its partitions, and what one of those does, counted in Fetch's cursors. */
    private static final int SESSION_COST = 2;

    private static final int PARTITION_COST = 3;
    private static final int ID_CHARACTERS_PER_COST = 100;

    final QueueDesk desk;
    private final CursorAllowance allowance;
    private final Map<String, ShareSession> byKey = new ConcurrentHashMap<>();

    ShareSessions(QueueDesk desk, CursorAllowance allowance) {
        this.desk = desk;
        this.allowance = allowance;
    }

    private static String groupFor(Caller caller, @Nullable String name, @Nullable String memberId) {
        if (name == null
                || name.isEmpty()
                || memberId == null
                || memberId.isEmpty()
                || Math.max(name.length(), memberId.length()) > MAX_ID_CHARACTERS) {
            throw Errors.INVALID_REQUEST.exception("The group's id or the member's is empty or too long.");
        }
        String group = caller.namespace().toFull(name);
        if (!caller.mayOnGroup(AclOperation.READ, group)) {
            throw Errors.GROUP_AUTHORIZATION_FAILED.exception();
        }
        return group;
    }

    /** @param ofConnection those that the same connection has opened. This adds to them. */
    ShareSession open(Caller caller, String name, String memberId, List<ShareSession> ofConnection) {
        var session = new ShareSession(groupFor(caller, name, memberId), memberId, caller.tenant());
        if (byKey.put(QueueWorker.idOf(session.group, memberId), session) instanceof ShareSession earlier) {
            close(earlier);
        }
        ofConnection.removeIf(ShareSession::isClosed);
        ofConnection.add(session);
        if (!allowance.borrow(session.tenant, costOf(session)) || ofConnection.size() > MAX_PER_CONNECTION) {
            throw overLimit(session);
        }
        return session;
    }

    ShareSession resume(Caller caller, String name, String memberId, int epoch) {
        ShareSession session = byKey.get(QueueWorker.idOf(groupFor(caller, name, memberId), memberId));
        if (session == null && epoch != ShareRequestMetadata.INITIAL_EPOCH) {
            throw Errors.SHARE_SESSION_NOT_FOUND.exception();
        }
        if (session == null || !session.advance(epoch)) {
            throw Errors.INVALID_SHARE_SESSION_EPOCH.exception();
        }
        return session;
    }

    /** Returns whether the request has added a partition. */
    boolean update(ShareSession session, ShareFetchRequestData request, int maxPartitions) {
        List<PartitionRef> added = new ArrayList<>(0);
        for (var topic : request.topics()) {
            for (var partition : topic.partitions()) {
                var named = new PartitionRef("", topic.topicId(), partition.partitionIndex());
                if (!session.partitions().contains(named)) {
                    added.add(named);
                }
            }
        }
        if (!added.isEmpty() || !request.forgottenTopicsData().isEmpty()) {
            Set<PartitionRef> latest = new LinkedHashSet<>(session.partitions());
            latest.addAll(added);
            for (var topic : request.forgottenTopicsData()) {
                topic.partitions().forEach(index -> latest.remove(new PartitionRef("", topic.topicId(), index)));
            }
            if (!tryResize(session, latest) || latest.size() > maxPartitions) {
                throw overLimit(session);
            }
        }
        return !added.isEmpty();
    }

    private boolean tryResize(ShareSession session, Set<PartitionRef> partitions) {
        synchronized (session) {
            int before = costOf(session);
            session.setPartitions(partitions);
            int more = costOf(session) - before;
            return session.isClosed() || allowance.borrow(session.tenant, more) || more <= 0;
        }
    }

    private static int costOf(ShareSession session) {
        return SESSION_COST
                + (session.group.length() + session.memberId.length()) / ID_CHARACTERS_PER_COST
                + PARTITION_COST * session.partitions().size();
    }

    private ApiException overLimit(ShareSession session) {
        close(session);
        return Errors.SHARE_SESSION_LIMIT_REACHED.exception(
                "This connection or its tenant has all the sessions and partitions that the node can give it.");
    }

    /** Its worker's locks are freed. */
    void close(ShareSession session) {
        synchronized (session) {
            if (session.isClosed()) {
                return;
            }
            session.markClosed();
            allowance.giveBack(session.tenant, costOf(session));
        }
        byKey.remove(QueueWorker.idOf(session.group, session.memberId), session);
        desk.leave(session.worker);
    }
}
