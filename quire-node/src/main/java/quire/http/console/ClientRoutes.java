package quire.http.console;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.jspecify.annotations.Nullable;
import quire.admin.GroupDetails;
import quire.admin.GroupSeek;
import quire.admin.MessageSearch;
import quire.admin.QueueReport;
import quire.admin.ReadLimits;
import quire.admin.Redrive;
import quire.admin.TopicDetails;
import quire.http.ApiException;
import quire.http.NodeView;
import quire.http.Request;
import quire.http.Response;
import quire.http.admin.PieceSurvey;
import quire.http.inventory.Inventory;
import quire.input.InputException;
import quire.kafka.Caller;
import quire.model.metadata.Topic;

/** The URLs about one topic, group or queue. They do what the command line does, with the caller's login. Calls block. */
public final class ClientRoutes {
    private static final Duration SEARCH_TIME = Duration.ofSeconds(8);
    private static final Duration REDRIVE_TIME = Duration.ofSeconds(20);

    private static final int MEMBERS_SHOWN = 500;

    private static final int LONGEST_SEARCH_TEXT = 200;

    /** Its separators need no escapes in a URL. */
    private static final Pattern PARTITION_AND_OFFSET = Pattern.compile("(\\d{1,9})\\.(\\d{1,18})");

    record TopicView(String name, @Nullable SortedMap<String, String> settings, Page<TopicDetails.Partition> list) {}

    record GroupView(
            String name,
            String protocol,
            String state,
            long lag,
            long committedLag,
            int memberCount,
            List<GroupDetails.Member> members,
            List<String> topics,
            Page<GroupDetails.Partition> list) {}

    /** @param hasHiddenTopics whether it also reads topics that the login may not describe, which the figures leave out */
    record QueueView(
            String name,
            boolean sqs,
            int workers,
            QueueReport.Counts total,
            boolean counted,
            @Nullable String deadLetterTopic,
            @Nullable Long mostToRedrive,
            boolean hasHiddenTopics,
            Page<QueueReport.OfPartition> list) {}

    private final NodeView node;
    private final CallerClients kafka;

    public ClientRoutes(NodeView node, CallerClients kafka) {
        this.node = node;
        this.kafka = kafka;
    }

    public Response topic(Request request) {
        String name = request.text("name");
        Caller caller = request.pass().caller();
        Topic known = caller.see(node.syncedCatalog().topic(caller.namespace().toFull(name)));
        int page = Page.numberIn(request, known == null ? 0 : known.partitionCount());
        return kafka.asCaller(request, (admin, _) -> {
            TopicDetails topic = TopicDetails.fetch(
                    admin,
                    name,
                    index -> index / Page.SIZE == page - 1,
                    () -> caller.isUnrestricted() && known != null
                            ? new PieceSurvey(node).ofCluster(known).partitions()
                            : List.of());
            return new TopicView(
                    name, topic.settings(), new Page<>(topic.partitions(), topic.partitionCount(), page, Page.SIZE));
        });
    }

    public Response messages(Request request) {
        String text = request.text("q", "");
        if (text.length() > LONGEST_SEARCH_TEXT) {
            throw new InputException("the text to find may have " + LONGEST_SEARCH_TEXT + " characters at most");
        }
        Map<Integer, Long> shown = offsetsIn(request.text("past", ""));
        return kafka.reading(
                request,
                (admin, clients) -> new MessageSearch(
                                request.text("from", "end"), text, ReadLimits.inANode(SEARCH_TIME))
                        .run(admin, clients, request.text("name"), request.numbers("partition"), shown));
    }

    private static Map<Integer, Long> offsetsIn(String list) {
        Map<Integer, Long> offsets = new HashMap<>();
        for (String item : list.isEmpty() ? new String[0] : list.split("_", -1)) {
            Matcher pair = PARTITION_AND_OFFSET.matcher(item);
            if (!pair.matches()) {
                throw new InputException("past must list partitions with an offset each, such as 0.49_3.12");
            }
            offsets.put(Integer.parseInt(pair.group(1)), Long.parseLong(pair.group(2)));
        }
        return offsets;
    }

    public Response group(Request request) {
        return kafka.asCaller(request, (admin, clients) -> {
            GroupDetails group = GroupDetails.fetch(admin, clients, request.text("name"));
            return new GroupView(
                    group.group(),
                    group.protocol(),
                    group.state(),
                    group.lag(),
                    group.committedLag(),
                    group.members().size(),
                    group.members().stream().limit(MEMBERS_SHOWN).toList(),
                    group.partitions().stream()
                            .map(GroupDetails.Partition::topic)
                            .distinct()
                            .toList(),
                    Page.of(request, group.partitions(), Comparator.comparing(GroupDetails.Partition::topic)));
        });
    }

    public Response seek(Request request) {
        var seek = new GroupSeek(
                request.text("name"),
                request.text("to"),
                request.parameters().getOrDefault("topic", List.of()),
                request.numbers("partition"),
                request.flag("back-only"),
                request.flag("dry-run"));
        return kafka.asCaller(request, (admin, clients) -> {
            Caller caller = request.pass().caller();
            // A preview commits nothing, so the Kafka port wouldn't refuse it.
            if (seek.dryRun()
                    && !caller.mayOnGroup(AclOperation.READ, caller.namespace().toFull(seek.group()))) {
                throw GroupAuthorizationException.forGroupId(seek.group());
            }
            List<GroupSeek.Move> moves = seek.run(admin, clients, request::requireCaller);
            kafka.noteChange(request, "SeekGroup " + seek.group() + " to " + seek.place());
            return moves;
        });
    }

    public Response queue(Request request) {
        return kafka.asCaller(request, (admin, clients) -> {
            QueueReport queue = QueueReport.fetchAny(admin, clients, request.text("name"));
            Caller caller = request.pass().caller();
            boolean seesSettings = !queue.sqs()
                    && caller.mayOnGroup(
                            AclOperation.DESCRIBE_CONFIGS, caller.namespace().toFull(queue.group()));
            return new QueueView(
                    queue.group(),
                    queue.sqs(),
                    queue.workers(),
                    queue.total(),
                    queue.counted(),
                    seesSettings ? Redrive.deadLetterTopic(admin, queue.group()) : null,
                    seesSettings ? queue.withLetterBacklog(admin).mostToRedrive() : null,
                    caller.rights() != null
                            && Inventory.take(node, caller.tenant(), caller).queues().stream()
                                    .anyMatch(row -> row.name().equals(queue.group()) && row.hasHiddenTopics()),
                    Page.of(
                            request,
                            queue.partitions(),
                            Comparator.comparing((QueueReport.OfPartition each) ->
                                            each.problem().isEmpty())
                                    .thenComparingLong(each -> -each.counts().waiting())));
        });
    }

    public Response redrive(Request request) {
        String name = request.text("name");
        long most = request.has("count") ? request.longNumber("count") : Long.MAX_VALUE;
        if (most < 0) {
            throw new ApiException(ApiException.BAD_REQUEST, "count can't be negative");
        }
        return kafka.reading(request, (admin, clients) -> {
            Redrive.Result result = new Redrive(name, most, request.flag("dry-run"), ReadLimits.inANode(REDRIVE_TIME))
                    .run(admin, clients);
            kafka.noteChange(request, "Redrive " + result.redriven() + " of " + name);
            return result;
        });
    }
}
