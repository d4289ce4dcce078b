package quire.kafka.api.query;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import quire.kafka.api.admin.TopicAdmin;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.TopicIds;
import quire.kafka.compat.BrokerAliases;
import quire.kafka.compat.FragileClients;
import quire.kafka.names.TopicNames;
import quire.kafka.net.Endpoint;
import quire.kafka.net.InFlightRequest;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.model.WatchedFuture;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;

/** One connection's Metadata requests. */
public final class MetadataApi implements Endpoint {
    private static final int MAX_FRAME_BYTES = 4 << 20;
    private static final int PARTITIONS_ON_LOOP = 1000;

    private final PartitionLocator locator;
    private final TopicAdmin admin;
    private final BrokerAliases aliases;

    private MetadataApi(PartitionLocator locator, TopicAdmin admin, BrokerAliases aliases) {
        this.locator = locator;
        this.admin = admin;
        this.aliases = aliases;
    }

    public static ApiSpec spec(PartitionLocator locator, TopicAdmin admin, BrokerAliases aliases) {
        return ApiSpec.perConnection(
                ApiKeys.METADATA,
                NameFields.of("topics.name"),
                Cost.ofSurvey(MAX_FRAME_BYTES, Cost.Reply.OPEN_ENDED),
                OnDisconnect.SKIP,
                (_, caller) -> new MetadataApi(locator.seenBy(caller), admin, aliases));
    }

    @Override
    public void serve(InFlightRequest inFlight, ByteBuffer body) {
        inFlight.handle(body, false, kept -> {
            var request = inFlight.parse(new MetadataRequestData(), kept);
            boolean all = request.topics() == null
                    || (inFlight.version() == 0 && request.topics().isEmpty());
            return all ? describeAll(inFlight, request) : describe(inFlight, request);
        });
    }

    private CompletableFuture<MetadataResponseData> describeAll(InFlightRequest inFlight, MetadataRequestData request) {
        inFlight.expectLargeReply();
        return locator.whenCurrent(
                () -> {
                    List<Topic> topics = locator.topics();
                    MetadataReply reply = new MetadataReply(locator, request);
                    topics.forEach(reply::add);
                    return reply.response();
                },
                inFlight.context().background());
    }

    private CompletableFuture<MetadataResponseData> describe(InFlightRequest inFlight, MetadataRequestData request) {
        List<MetadataRequestTopic> wanted = withoutRepeats(request.topics());
        if (!areKnown(wanted)) {
            return describeForCertain(inFlight, request, wanted);
        }
        // A keyed producer goes by the count of partitions. But leaders must be learnt without a controller too, so a
        // node
        // that none answers says what it last knew.
        CompletableFuture<Boolean> caughtUp = locator.broker().hasJustWoken() ? locator.sync() : locator.syncBriefly();
        return caughtUp.thenComposeAsync(
                isCurrent -> areKnown(wanted)
                        ? oncePinned(inFlight, wanted, isCurrent, () -> describeKnown(inFlight, request, wanted))
                        : describeForCertain(inFlight, request, wanted),
                inFlight.context().executor());
    }

    private boolean areKnown(List<MetadataRequestTopic> wanted) {
        return wanted.stream().allMatch(topic -> find(topic) != null);
    }

    /** A topic that goes meanwhile isn't known to be missing: its name may have been given to a new one. */
    private CompletableFuture<MetadataResponseData> describeKnown(
            InFlightRequest inFlight, MetadataRequestData request, List<MetadataRequestTopic> wanted) {
        var verdict = locator.verdictOnLeadersOf(() -> journalsOf(wanted));
        return verdict == null
                ? reply(inFlight, request, wanted, false)
                : verdict.thenComposeAsync(
                        _ -> reply(inFlight, request, wanted, false),
                        inFlight.context().executor());
    }

    private CompletableFuture<MetadataResponseData> describeForCertain(
            InFlightRequest inFlight, MetadataRequestData request, List<MetadataRequestTopic> wanted) {
        return locator.sync()
                .thenComposeAsync(
                        synced -> synced && request.allowAutoTopicCreation()
                                ? admin.createMentioned(
                                        missingNames(wanted),
                                        locator.caller(),
                                        inFlight.context().cancellation())
                                : WatchedFuture.completedFuture(synced),
                        inFlight.context().executor())
                .thenComposeAsync(
                        certain ->
                                oncePinned(inFlight, wanted, certain, () -> reply(inFlight, request, wanted, certain)),
                        inFlight.context().executor());
    }

    /** A fragile client could otherwise be told of a leader that balancing changes before its first write or read. */
    private CompletableFuture<MetadataResponseData> oncePinned(
            InFlightRequest inFlight,
            List<MetadataRequestTopic> wanted,
            boolean hearsController,
            Supplier<CompletableFuture<MetadataResponseData>> answer) {
        CompletableFuture<Void> pinned = FragileClients.pinTopics(inFlight, locator.broker(), wanted, this::find);
        return pinned.isDone() || !hearsController
                ? answer.get()
                : pinned.thenComposeAsync(_ -> answer.get(), inFlight.context().executor());
    }

    /** An id decides which topic is meant, whatever name stands beside it. */
    private static List<MetadataRequestTopic> withoutRepeats(List<MetadataRequestTopic> topics) {
        Set<Uuid> ids = new HashSet<>();
        Set<String> names = new HashSet<>();
        return topics.stream()
                .filter(topic -> TopicIds.isGiven(topic.topicId()) ? ids.add(topic.topicId()) : names.add(topic.name()))
                .toList();
    }

    private CompletableFuture<MetadataResponseData> reply(
            InFlightRequest inFlight, MetadataRequestData request, List<MetadataRequestTopic> wanted, boolean certain) {
        List<@Nullable Topic> found = new ArrayList<>();
        long partitions = 0;
        for (MetadataRequestTopic each : wanted) {
            Topic topic = find(each);
            found.add(topic);
            partitions += topic == null ? 1 : topic.partitionCount();
        }
        if (partitions > PARTITIONS_ON_LOOP) {
            inFlight.expectLargeReply();
        }
        MetadataReply reply = new MetadataReply(locator, request);
        for (int i = 0; i < wanted.size(); i++) {
            Topic topic = found.get(i);
            if (topic != null) {
                reply.add(topic);
            } else {
                reply.addMissing(wanted.get(i), errorFor(wanted.get(i), request, certain), inFlight.version());
            }
        }
        MetadataResponseData response = reply.response();
        List<Topic> topics = found.stream().flatMap(Stream::ofNullable).toList();
        reply.showLeadersAs(aliases.apply(inFlight, response.brokers(), topics, reply.routing()));
        return WatchedFuture.completedFuture(response);
    }

    private Errors errorFor(MetadataRequestTopic missing, MetadataRequestData request, boolean certain) {
        boolean couldNotCreate = !TopicIds.isGiven(missing.topicId())
                && missing.name() != null
                && request.allowAutoTopicCreation()
                && admin.config().newTopics().autoCreate()
                && !locator.caller().mayCreate(missing.name());
        Errors error = errorFor(locator, missing.name(), missing.topicId(), certain);
        return couldNotCreate && error == Errors.UNKNOWN_TOPIC_OR_PARTITION ? Errors.TOPIC_AUTHORIZATION_FAILED : error;
    }

    /** For a topic that the caller's view lacks. */
    static Errors errorFor(PartitionLocator view, String name, Uuid id, boolean certain) {
        boolean byId = TopicIds.isGiven(id);
        if (!byId && !TopicNames.isLegal(name, view.caller())) {
            return Errors.INVALID_TOPIC_EXCEPTION;
        }
        if ((!byId && !view.caller().mayName(name)) || (certain && view.isDenied(name, id))) {
            return Errors.TOPIC_AUTHORIZATION_FAILED;
        }
        if (!certain) {
            return Errors.LEADER_NOT_AVAILABLE;
        }
        return byId ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION;
    }

    private List<String> missingNames(List<MetadataRequestTopic> wanted) {
        return wanted.stream()
                .filter(topic -> !TopicIds.isGiven(topic.topicId()) && topic.name() != null && find(topic) == null)
                .map(MetadataRequestTopic::name)
                .filter(name -> !locator.isDenied(name, Uuid.ZERO_UUID)
                        && locator.caller().mayCreate(name))
                .toList();
    }

    /** A client that names no topic wants the nodes, and may be about to ask every one of them. */
    private IntStream journalsOf(List<MetadataRequestTopic> wanted) {
        return wanted.isEmpty()
                ? locator.topology().journals().stream().mapToInt(JournalRow::id)
                : wanted.stream().flatMapToInt(this::journalsOf);
    }

    private IntStream journalsOf(MetadataRequestTopic wanted) {
        Topic topic = find(wanted);
        return topic == null
                ? IntStream.empty()
                : IntStream.range(0, topic.partitionCount())
                        .map(index -> locator.catalog().routeOf(topic, index).journal());
    }

    private @Nullable Topic find(MetadataRequestTopic wanted) {
        return locator.topic(wanted.name(), wanted.topicId());
    }
}
