package quire.kafka.api.query;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.DescribeProducersResponseData.TopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import quire.feature.producers.ActiveProducer;
import quire.feature.producers.ActiveProducers;
import quire.feature.transactions.partition.OpenTransaction;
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

/** DescribeProducers: the idempotent producers that a partition's leader or in-sync follower has in memory, and their open transactions. */
public record ActiveProducersApi(PartitionLocator locator) {
    private static final int MAX_FRAME_BYTES = 4 << 20;

    /** The engine's thread collects a partition's in one step, which this keeps to about a millisecond. */
    private static final int MAX_PER_PARTITION = 10_000;

    private static final int MAX_PER_REPLY = 50_000;

    /** What a look at a partition, and each producer found, count as having read. */
    private static final int LOOKUP_BYTES = 4096;

    private static final int PRODUCER_BYTES = 256;
    private static final int NO_COORDINATOR = -1;
    private static final long NO_TRANSACTION = -1;

    public ApiSpec spec() {
        return ApiSpec.of(
                ApiKeys.DESCRIBE_PRODUCERS,
                DescribeProducersRequestData.class,
                r -> RequiredAccess.topics(AclOperation.READ, r.topics(), t -> t.name())
                        .forEach(ResourceType.TOPIC),
                NameFields.of("topics.name"),
                Cost.ofSurvey(MAX_FRAME_BYTES, Cost.Reply.REPORT),
                Audited.IF_REFUSED,
                OnDisconnect.SKIP,
                this::serve);
    }

    private CompletableFuture<DescribeProducersResponseData> serve(
            RequestContext context, DescribeProducersRequestData request) {
        List<Question> questions = request.topics().stream()
                .flatMap(topic -> topic.partitionIndexes().stream()
                        .map(index -> new Question(PartitionRef.named(topic.name(), index), PartitionLocator.NO_EPOCH)))
                .toList();
        var confirming = locator.seenBy(context.caller(), AclOperation.READ).confirming();
        return confirming.acrossMoves(
                questions,
                () -> confirming
                        .locateReplicasForCertain(questions, context.executor())
                        .thenComposeAsync(found -> answer(context, request, found.iterator()), context.executor()),
                context.executor());
    }

    private CompletableFuture<DescribeProducersResponseData> answer(
            RequestContext context, DescribeProducersRequestData request, Iterator<Location> locations) {
        var response = new DescribeProducersResponseData();
        var lookups = new PartitionLookups(locator, context);
        var room = new AtomicInteger(MAX_PER_REPLY);
        for (var topic : request.topics()) {
            var answers = new TopicResponse().setName(topic.name());
            response.topics().add(answers);
            for (int index : topic.partitionIndexes()) {
                Location location = locations.next();
                var answer = new PartitionResponse()
                        .setPartitionIndex(index)
                        .setErrorCode(location.error().code());
                answers.partitions().add(answer);
                if (location instanceof Location.Here here) {
                    lookups.search(
                            new PartitionLookups.Slot<List<ActiveProducer>>(
                                    here, found -> fill(answer, here, found, room), answer::setErrorCode),
                            () -> collect(here, Math.clamp(room.get(), 0, MAX_PER_PARTITION) + 1, lookups));
                }
            }
        }
        return lookups.run().thenApply(_ -> response);
    }

    private CompletableFuture<List<ActiveProducer>> collect(Location.Here here, int most, PartitionLookups lookups) {
        return lookups.afterDebt(here.topic())
                .thenCompose(
                        _ -> locator.broker().service(ActiveProducers.class).of(here.route(), most))
                .thenApplyAsync(
                        found -> {
                            lookups.charge(here.topic(), LOOKUP_BYTES + (long) PRODUCER_BYTES * found.size());
                            return found;
                        },
                        lookups.executor());
    }

    private static void fill(
            PartitionResponse answer, Location.Here here, List<ActiveProducer> found, AtomicInteger room) {
        if (room.addAndGet(-found.size()) < 0 || found.size() > MAX_PER_PARTITION) {
            answer.setErrorCode(Errors.POLICY_VIOLATION.code())
                    .setErrorMessage("At most %d producers are listed for a partition, and %d in a reply."
                            .formatted(MAX_PER_PARTITION, MAX_PER_REPLY));
            return;
        }
        Map<Long, Long> starts = here.journal().openTransactions(here.route().pieceId()).stream()
                .filter(OpenTransaction::hasBatches)
                .collect(Collectors.toMap(OpenTransaction::producerId, OpenTransaction::firstOffset));
        answer.setActiveProducers(found.stream()
                .map(producer -> new ProducerState()
                        .setProducerId(producer.id())
                        .setProducerEpoch(producer.epoch())
                        .setLastSequence(producer.lastSequence())
                        .setLastTimestamp(producer.maxTimestamp())
                        .setCurrentTxnStartOffset(starts.getOrDefault(producer.id(), NO_TRANSACTION))
                        .setCoordinatorEpoch(NO_COORDINATOR))
                .toList());
    }
}
