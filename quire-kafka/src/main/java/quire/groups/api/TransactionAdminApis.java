package quire.groups.api;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.feature.transactions.coordinator.TransactionDesk;
import quire.feature.transactions.coordinator.TransactionDesk.Answer;
import quire.feature.transactions.state.TransactionRow;
import quire.groups.coordinator.Futures;
import quire.groups.limits.PatternLimits;
import quire.kafka.Caller;
import quire.kafka.RequestContext;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.WatchedFuture;
import quire.model.metadata.Topic;

/** DescribeTransactions and ListTransactions. */
public record TransactionAdminApis(Broker broker) {
    private static final long NOT_STARTED = -1;

    /** A pattern's instructions, times the characters that it is tried on. It takes a second at worst. */
    private static final long MAX_MATCHING_STEPS = 200_000_000;

    public List<ApiSpec> specs() {
        return List.of(
                ApiSpec.of(
                        ApiKeys.DESCRIBE_TRANSACTIONS,
                        DescribeTransactionsRequestData.class,
                        r -> RequiredAccess.transactionalIds(AclOperation.DESCRIBE, r.transactionalIds())
                                .forEach(ResourceType.TRANSACTIONAL_ID),
                        NameFields.of(
                                        "transactionalIds",
                                        "transactionStates.transactionalId",
                                        "transactionStates.topics.topic")
                                .plain("transactionStates.transactionState"),
                        Cost.of(1 << 20, Cost.Reply.REPORT),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        this::describe),
                ApiSpec.of(
                        ApiKeys.LIST_TRANSACTIONS,
                        ListTransactionsRequestData.class,
                        _ -> RequiredAccess.NOTHING,
                        NameFields.of("transactionStates.transactionalId")
                                .plain(
                                        "stateFilters",
                                        "transactionalIdPattern",
                                        "unknownStateFilters",
                                        "transactionStates.transactionState"),
                        Cost.of(1 << 20, Cost.Reply.REPORT),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        this::list));
    }

    private CompletableFuture<DescribeTransactionsResponseData> describe(
            RequestContext context, DescribeTransactionsRequestData request) {
        return Futures.each(context, request.transactionalIds(), id -> describe(context, id))
                .thenApply(new DescribeTransactionsResponseData()::setTransactionStates);
    }

    private CompletableFuture<DescribeTransactionsResponseData.TransactionState> describe(
            RequestContext context, String id) {
        var described = new DescribeTransactionsResponseData.TransactionState().setTransactionalId(id);
        if (!mayDescribe(context.caller(), id)) {
            return WatchedFuture.completedFuture(
                    described.setErrorCode(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code()));
        }
        return broker.service(TransactionDesk.class)
                .describe(id)
                .thenApplyAsync(
                        answer -> {
                            if (!(answer.row() instanceof TransactionRow row)) {
                                return described.setErrorCode((answer.ruling().isWorthRetrying()
                                                ? Errors.NOT_COORDINATOR
                                                : Errors.TRANSACTIONAL_ID_NOT_FOUND)
                                        .code());
                            }
                            return described
                                    .setTransactionState(stateOf(row).toString())
                                    .setTransactionTimeoutMs(row.grant().timeoutMillis())
                                    .setTransactionStartTimeMs(
                                            row.isOpen()
                                                    ? System.currentTimeMillis() - answer.ageMillis()
                                                    : NOT_STARTED)
                                    .setProducerId(row.grant().producerId())
                                    .setProducerEpoch((short) row.grant().epoch())
                                    .setTopics(topicsOf(partitionsOf(row), context.caller()));
                        },
                        context.executor());
    }

    private static List<Long> partitionsOf(TransactionRow row) {
        return switch (stateOf(row)) {
            case PREPARE_COMMIT, PREPARE_ABORT -> row.latest().partitionIds();
            default -> row.enlisted();
        };
    }

    private DescribeTransactionsResponseData.TopicDataCollection topicsOf(List<Long> partitionIds, Caller caller) {
        var topics = new DescribeTransactionsResponseData.TopicDataCollection();
        for (long partitionId : partitionIds) {
            if (broker.cluster().catalog().topicOfPartition(partitionId) instanceof Topic topic
                    && caller.mayOnTopic(AclOperation.DESCRIBE, topic.name())) {
                if (topics.find(topic.name()) == null) {
                    topics.add(new DescribeTransactionsResponseData.TopicData().setTopic(topic.name()));
                }
                topics.find(topic.name()).partitions().add(topic.indexOf(partitionId));
            }
        }
        return topics;
    }

    private CompletableFuture<ListTransactionsResponseData> list(
            RequestContext context, ListTransactionsRequestData request) {
        // A client adds up the nodes' answers, so a stand-in's would be there twice.
        context.requireIntendedNode();
        Predicate<String> isNamed = matcherOf(request.transactionalIdPattern());
        Set<String> states = new HashSet<>(request.stateFilters());
        Set<Long> producerIds = new HashSet<>(request.producerIdFilters());
        Caller caller = context.caller();
        return broker.service(TransactionDesk.class)
                .list(caller.tenant())
                .thenApplyAsync(
                        found -> new ListTransactionsResponseData()
                                .setUnknownStateFilters(request.stateFilters().stream()
                                        .filter(state -> TransactionState.parse(state) == TransactionState.UNKNOWN)
                                        .toList())
                                .setTransactionStates(
                                        found.orElseThrow(Errors.COORDINATOR_LOAD_IN_PROGRESS::exception).stream()
                                                .filter(answer -> request.durationFilter() < 0
                                                        || isOpenLongerThan(request.durationFilter(), answer))
                                                .map(answer -> Objects.requireNonNull(answer.row()))
                                                .filter(row -> states.isEmpty()
                                                        || states.contains(
                                                                stateOf(row).toString()))
                                                .filter(row -> producerIds.isEmpty()
                                                        || producerIds.contains(
                                                                row.grant().producerId()))
                                                .filter(row -> mayDescribe(caller, row.transactionalId()))
                                                .filter(row -> isNamed.test(
                                                        caller.namespace().toShort(row.transactionalId())))
                                                .map(row -> new ListTransactionsResponseData.TransactionState()
                                                        .setTransactionalId(row.transactionalId())
                                                        .setProducerId(
                                                                row.grant().producerId())
                                                        .setTransactionState(
                                                                stateOf(row).toString()))
                                                .toList()),
                        context.executor());
    }

    private static boolean isOpenLongerThan(long millis, Answer answer) {
        return answer.row() instanceof TransactionRow row && row.isOpen() && answer.ageMillis() > millis;
    }

    private static Predicate<String> matcherOf(@Nullable String expression) {
        if (expression == null || expression.isEmpty()) {
            return _ -> true;
        }
        long instructions = PatternLimits.check(expression);
        Pattern pattern;
        try {
            pattern = Pattern.compile(expression);
        } catch (PatternSyntaxException e) {
            throw Errors.INVALID_REGULAR_EXPRESSION.exception(e.getMessage());
        }
        var steps = new AtomicLong();
        return id -> {
            if (steps.addAndGet(instructions * id.length()) > MAX_MATCHING_STEPS) {
                throw Errors.INVALID_REGULAR_EXPRESSION.exception("The pattern is too large to try on so many ids.");
            }
            return pattern.matches(id);
        };
    }

    private static boolean mayDescribe(Caller caller, String id) {
        return caller.may(AclOperation.DESCRIBE, ResourceType.TRANSACTIONAL_ID, id);
    }

    private static TransactionState stateOf(TransactionRow row) {
        if (row.isOpen()) {
            return TransactionState.ONGOING;
        }

        return switch (row.grant().cause()) {
            case INITIALISED -> TransactionState.EMPTY;
            case COMMITTED -> row.isSettled() ? TransactionState.COMPLETE_COMMIT : TransactionState.PREPARE_COMMIT;
            case ABORTED, TIMED_OUT ->
                row.isSettled() ? TransactionState.COMPLETE_ABORT : TransactionState.PREPARE_ABORT;
        };
    }
}
