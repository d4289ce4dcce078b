package quire.kafka.api.query;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.resource.ResourceType;
import quire.broker.EpochEnd;
import quire.kafka.RequestContext;
import quire.kafka.cluster.Location;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.PartitionLocator.Question;
import quire.kafka.cluster.PartitionRef;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;

/**
 * OffsetForLeaderEpoch. Consumers ask it of each new leader, and when they resume from a committed offset, to learn
 * whether what they last read is still there. If it was lost, they go back to where the loss began, and read on past the gap.
 */
public record EpochEndApi(PartitionLocator locator) {
    private static final int MAX_FRAME_BYTES = 8 << 20;

    public ApiSpec spec() {
        return ApiSpec.of(
                ApiKeys.OFFSET_FOR_LEADER_EPOCH,
                OffsetForLeaderEpochRequestData.class,
                r -> RequiredAccess.topics(AclOperation.DESCRIBE, r.topics(), t -> t.topic())
                        .forEach(ResourceType.TOPIC),
                NameFields.of("topics.topic"),
                Cost.ofSurvey(MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                Audited.IF_REFUSED,
                OnDisconnect.SKIP,
                this::serve);
    }

    private CompletableFuture<OffsetForLeaderEpochResponseData> serve(
            RequestContext context, OffsetForLeaderEpochRequestData request) {
        List<Question> questions = new ArrayList<>();
        for (var topic : request.topics()) {
            for (var wanted : topic.partitions()) {
                questions.add(new Question(
                        PartitionRef.named(topic.topic(), wanted.partition()), wanted.currentLeaderEpoch()));
            }
        }
        var confirming = locator.seenBy(context.caller()).confirming();
        return confirming.acrossMoves(
                questions,
                () -> confirming
                        .locateForCertain(questions, context.executor())
                        .thenComposeAsync(found -> answer(context, request, found.iterator()), context.executor()),
                context.executor());
    }

    private CompletableFuture<OffsetForLeaderEpochResponseData> answer(
            RequestContext context, OffsetForLeaderEpochRequestData request, Iterator<Location> locations) {
        var response = new OffsetForLeaderEpochResponseData();
        var lookups = new PartitionLookups(locator, context);
        for (var topic : request.topics()) {
            var answers = new OffsetForLeaderTopicResult().setTopic(topic.topic());
            response.topics().add(answers);
            for (var wanted : topic.partitions()) {
                Location location = locations.next();
                var answer = new EpochEndOffset()
                        .setPartition(wanted.partition())
                        .setErrorCode(location.error().code());
                answers.partitions().add(answer);
                int epoch = wanted.leaderEpoch();
                // As in Kafka, an epoch that has never been has no end, and is answered with -1.
                if (location instanceof Location.Here here && epoch >= 0 && epoch <= here.epoch()) {
                    PartitionLookups.Slot<EpochEnd> slot = new PartitionLookups.Slot<>(
                            here,
                            end -> answer.setLeaderEpoch(end.epoch()).setEndOffset(end.offset()),
                            answer::setErrorCode);
                    lookups.search(slot, () -> here.journal().findEpochEnd(here.topic(), here.route(), epoch));
                }
            }
        }
        return lookups.run().thenApply(_ -> response);
    }
}
