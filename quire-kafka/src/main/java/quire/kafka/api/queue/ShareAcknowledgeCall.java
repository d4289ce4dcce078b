package quire.kafka.api.queue;

import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ShareAcknowledgeRequestData;
import org.apache.kafka.common.message.ShareAcknowledgeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ShareRequestMetadata;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.net.InFlightRequest;

/** One ShareAcknowledge request. It is answered once its acknowledgements have committed. */
record ShareAcknowledgeCall(ShareSessions sessions, PartitionLocator view, InFlightRequest call) {
    void start(ShareAcknowledgeRequestData request) {
        ShareSession session;
        try {
            session =
                    sessions.resume(view.caller(), request.groupId(), request.memberId(), request.shareSessionEpoch());
        } catch (ApiException e) {
            call.reply(new ShareAcknowledgeResponseData()
                    .setErrorCode(Errors.forException(e).code())
                    .setErrorMessage(e.getMessage()));
            return;
        }
        SentAcknowledgements sent = SentAcknowledgements.of(request);
        var replies = new ShareReplies(view, session);
        boolean isFinal = request.shareSessionEpoch() == ShareRequestMetadata.FINAL_EPOCH;
        call.giveUpIfFails(Whereabouts.of(sent.partitions(), false, view, call.loop())
                .thenCompose(whereabouts -> sent.submit(sessions.desk, session.worker, whereabouts))
                .thenRunAsync(
                        () -> {
                            if (isFinal) {
                                sessions.close(session);
                            }
                            call.reply(replies.toAcknowledge(sent.results()));
                        },
                        call.loop()));
    }
}
