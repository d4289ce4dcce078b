package quire.kafka.api.queue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ShareAcknowledgeRequestData;
import org.apache.kafka.common.message.ShareAcknowledgeResponseData;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.message.ShareFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ShareRequestMetadata;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.QueueDesk;
import quire.kafka.Caller;
import quire.kafka.api.fetch.CursorAllowance;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.compat.FragileClients;
import quire.kafka.net.Endpoint;
import quire.kafka.net.InFlightRequest;
import quire.kafka.net.Loop;
import quire.kafka.quota.Accounts;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;

/** Serves the requests that workers send to partitions' leaders. */
public final class ShareApis {
    private static final Cost COST = Cost.of(1 << 20, Cost.Reply.LIKE_REQUEST);

    private final PartitionLocator locator;
    private final ShareSessions sessions;

    public ShareApis(PartitionLocator locator, Accounts accounts, CursorAllowance allowance) {
        QueueDesk desk = locator.broker().service(QueueDesk.class);
        desk.attach(new FrontEndQueueHost(desk, locator.broker(), accounts));
        this.locator = locator;
        this.sessions = new ShareSessions(desk, allowance);
    }

    public List<ApiSpec> specs() {
        NameFields names = NameFields.of("groupId");
        return List.of(
                ApiSpec.perConnection(
                        ApiKeys.SHARE_FETCH,
                        names.and(NameFields.Kind.TEXT, "responses.partitions.acknowledgeErrorMessage"),
                        COST,
                        OnDisconnect.SKIP,
                        (loop, caller) -> new FetchEndpoint(loop, locator.namedBy(caller, AclOperation.READ))),
                ApiSpec.perConnection(ApiKeys.SHARE_ACKNOWLEDGE, names, COST, OnDisconnect.SKIP, (_, caller) -> {
                    PartitionLocator view = locator.namedBy(caller, AclOperation.READ);
                    return (call, body) -> {
                        var request = call.parse(new ShareAcknowledgeRequestData(), body);
                        if (isDenied(request.groupId(), view)) {
                            refuse(request.groupId(), view, call, new ShareAcknowledgeResponseData()::setErrorCode);
                        } else {
                            new ShareAcknowledgeCall(sessions, view, call).start(request);
                        }
                    };
                }));
    }

    private static boolean isDenied(@Nullable String group, PartitionLocator view) {
        Caller caller = view.caller();
        return caller.rights() != null
                && group != null
                && !group.isEmpty()
                && !caller.mayOnGroup(AclOperation.READ, caller.namespace().toFull(group));
    }

    /** Workers take a denial as final, and this node may not have heard of a grant. Unless it is sure, they begin a new session. */
    private static void refuse(
            String group, PartitionLocator view, InFlightRequest call, Function<Short, ApiMessage> reply) {
        call.giveUpIfFails(view.sync()
                .thenAcceptAsync(
                        isCurrent -> {
                            Errors error = isCurrent && isDenied(group, view)
                                    ? Errors.GROUP_AUTHORIZATION_FAILED
                                    : Errors.SHARE_SESSION_NOT_FOUND;
                            call.reply(reply.apply(error.code()));
                        },
                        call.loop()));
    }

    /** The sessions that a connection has opened end with it, unless its client has only closed it for being idle. */
    private final class FetchEndpoint implements Endpoint {
        private final Loop loop;
        private final PartitionLocator view;
        private final List<ShareSession> opened = new ArrayList<>(1);
        private @Nullable ShareFetchCall latest;

        FetchEndpoint(Loop loop, PartitionLocator view) {
            this.loop = loop;
            this.view = view;
        }

        @Override
        public void serve(InFlightRequest call, ByteBuffer body) {
            ShareFetchRequestData request = call.parse(new ShareFetchRequestData(), body);
            if (isDenied(request.groupId(), view)) {
                refuse(request.groupId(), view, call, new ShareFetchResponseData()::setErrorCode);
                return;
            }
            var _ = FragileClients.pinTopics(
                    call, view.broker(), request.topics(), topic -> view.topic(null, topic.topicId()));
            ShareFetchCall fetch;
            try {
                SentAcknowledgements acknowledgements = SentAcknowledgements.of(request);
                ShareSession session = request.shareSessionEpoch() == ShareRequestMetadata.INITIAL_EPOCH
                        ? sessions.open(view.caller(), request.groupId(), request.memberId(), opened)
                        : sessions.resume(
                                view.caller(), request.groupId(), request.memberId(), request.shareSessionEpoch());
                if (session.isOrphan.getAndSet(false)) {
                    opened.add(session);
                }
                boolean hasNewPartitions = sessions.update(session, request, call.maxItemsOnLoop());
                fetch = new ShareFetchCall(sessions, session, view, call, request, acknowledgements, hasNewPartitions);
            } catch (ApiException e) {
                call.reply(new ShareFetchResponseData()
                        .setErrorCode(Errors.forException(e).code())
                        .setErrorMessage(e.getMessage()));
                return;
            }
            latest = fetch;
            fetch.start(() -> latest = null);
        }

        @Override
        public void hurry() {
            if (latest != null) {
                latest.stopWaiting();
            }
        }

        @Override
        public boolean expectsSilence() {
            return opened.stream().anyMatch(session -> session.lockMillisLeft() > 0);
        }

        @Override
        public void onClosedAsIdle() {
            for (ShareSession session : opened) {
                session.isOrphan.set(true);
                closeAfterItsLocks(session);
            }
            opened.clear();
        }

        private void closeAfterItsLocks(ShareSession session) {
            if (session.isOrphan.get() && session.lockMillisLeft() > 0) {
                var _ = loop.after(session.lockMillisLeft(), () -> closeAfterItsLocks(session));
            } else if (session.isOrphan.get()) {
                sessions.close(session);
            }
        }

        @Override
        public void closed() {
            opened.forEach(sessions::close);
            hurry();
        }
    }
}
