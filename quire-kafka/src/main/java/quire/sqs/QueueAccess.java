package quire.sqs;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import quire.feature.queues.SqsAnswer;
import quire.feature.queues.SqsDesk;
import quire.feature.queues.SqsResult;
import quire.feature.queues.SqsTopics;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.quota.RecentRefusals;
import quire.model.WatchedFuture;
import quire.model.metadata.Topic;

/** Finds a request's queue, and checks its login's right to it. Clients take a refusal as final, so that needs a controller's word. */
record QueueAccess(PartitionLocator locator) {

    /** On the loop. The work begins again if its queue or its right turns out to be gone, since the name may stand for a new queue. */
    <T> CompletableFuture<T> with(
            SqsCall call, String topicName, AclOperation operation, Function<Topic, CompletableFuture<T>> work) {
        Supplier<CompletableFuture<T>> again =
                () -> afterSync(call, () -> work.apply(require(call, topicName, operation)));
        if (!(find(call, topicName) instanceof Topic topic) || !call.may(operation, topicName)) {
            return again.get();
        }
        return work.apply(topic).exceptionallyCompose(failure -> {
            SqsException refusal = SqsException.from(failure);
            boolean isInDoubt =
                    refusal.error == SqsError.QUEUE_DOES_NOT_EXIST || refusal.error == SqsError.ACCESS_DENIED;
            return isInDoubt && call.socket.channel().isActive() ? again.get() : WatchedFuture.failedFuture(refusal);
        });
    }

    /** The same, for an answer that should show a change that was just made through another node. It needs no controller. */
    <T> CompletableFuture<T> withLatest(
            SqsCall call, String topicName, AclOperation operation, Function<Topic, CompletableFuture<T>> work) {
        return locator.syncBriefly().thenComposeAsync(_ -> with(call, topicName, operation, work), call.loop());
    }

    /** Runs it on the loop once this node has all the metadata that was confirmed before now, if the login is still there. */
    <T> CompletableFuture<T> afterSync(SqsCall call, Supplier<CompletableFuture<T>> work) {
        return locator.syncPatiently()
                .thenComposeAsync(
                        isCurrent -> {
                            if (!isCurrent) {
                                throw SqsException.noController();
                            }
                            if (call.hasLostLogin()) {
                                throw SqsError.ACCESS_DENIED.because(
                                        "The key has been revoked, or its tenant suspended.");
                            }
                            return work.get();
                        },
                        call.loop());
    }

    /** Only after a sync. A name is denied whether or not it exists. */
    Topic require(SqsCall call, String topicName, AclOperation operation) {
        if (!call.may(operation, topicName)) {
            throw denied(call, topicName, operation);
        }
        if (find(call, topicName) instanceof Topic topic) {
            return topic;
        }
        throw QueueNames.missing();
    }

    @Nullable
    Topic find(SqsCall call, String topicName) {
        return call.caller.see(locator.catalog().topic(topicName)) instanceof Topic topic && SqsTopics.isQueue(topic)
                ? topic
                : null;
    }

    static SqsException denied(SqsCall call, String topicName, AclOperation operation) {
        return SqsError.ACCESS_DENIED.because(
                RecentRefusals.whyNotAllowed(call.caller, operation, ResourceType.TOPIC, topicName));
    }

    /** @param isHarmfulIfLate whether the kernel is asked if the client still waits. It knows even after this process has stood still. */
    static SqsDesk.Client clientOf(SqsCall call, Topic topic, AclOperation operation, boolean isHarmfulIfLate) {
        return () -> call.socket.channel().isActive()
                        && call.may(operation, topic.name())
                        && !(isHarmfulIfLate && call.cancellation.isGone())
                ? SqsResult.OK
                : SqsResult.DENIED;
    }

    /** For a request that has gone by these attributes of its queue, as this node knew them. */
    SqsDesk.Client unlessOutdated(SqsDesk.Client client, Topic topic, List<QueueAttribute> used) {
        return () -> locator.catalog().topic(topic.number()) instanceof Topic latest
                        && used.stream().anyMatch(attribute -> attribute.of(latest) != attribute.of(topic))
                ? SqsResult.OUTDATED
                : client.admit();
    }

    /** @throws SqsException unless it is a success */
    static SqsAnswer requireOk(SqsAnswer answer) {
        return switch (answer.result()) {
            case OK -> answer;
            case UNAVAILABLE ->
                throw SqsError.SERVICE_UNAVAILABLE.because(
                        "The queue's leader didn't answer in time. A change may take effect all the same.");
            case OUTDATED -> throw SqsError.SERVICE_UNAVAILABLE.because("The queue's attributes have just changed.");
            case NO_QUEUE -> throw QueueNames.missing();
            case DENIED -> throw SqsError.ACCESS_DENIED.because("The login has just lost its key or its right.");
            case THROTTLED ->
                throw SqsError.REQUEST_THROTTLED.because(
                        "The tenant is over its quota on bytes out, or leaves replies unread.");
            case OVER_QUOTA ->
                throw SqsError.OVER_LIMIT.because(
                        "The tenant stores all that its quota allows. Deleted messages count until their retention ends.");
            case TOO_MANY_IN_FLIGHT ->
                throw SqsError.OVER_LIMIT.because(
                        "The queue has no room for more messages in flight. Delete those that have been processed.");
            case NO_ROOM ->
                throw SqsError.SERVICE_UNAVAILABLE.because(
                        "The nodes' disks, or the memory for the tenant's queues, are full.");
        };
    }
}
