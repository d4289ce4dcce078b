package quire.kafka.api.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import quire.broker.Broker;
import quire.kafka.LateRequestCheck;
import quire.kafka.RequestContext;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.cluster.StaleMetadataException;
import quire.model.RequestCancellation;
import quire.model.WatchedFuture;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.TenantCommand;

/** The commands that one request makes of the controller. They go together, and each gets its own answer. */
final class ControllerCommands {
    /** For a client that names no time, or asks not to wait. We wait all the same, so that its answer is true. */
    static final int DEFAULT_TIMEOUT_MILLIS = 10_000;

    private static final int MAX_TIMEOUT_MILLIS = 60_000;

    interface Plan {
        void addTo(ControllerCommands commands, SyncedTopics topics);
    }

    private static final int MAX_MESSAGE_CHARS = 1000;

    private record Pending(AdminCommand command, Consumer<ApiError> answer) {}

    private record Repeat(String tenant, Consumer<ApiError> unheard) {}

    private final boolean validateOnly;
    private final List<Pending> pending = new ArrayList<>();
    private final List<Repeat> repeats = new ArrayList<>();

    ControllerCommands(boolean validateOnly) {
        this.validateOnly = validateOnly;
    }

    /** Syncs the catalog, lets {@code plan} add its commands, and completes when all have been answered. */
    static CompletableFuture<Void> afterSync(
            PartitionLocator locator, RequestContext context, int timeoutMillis, boolean validateOnly, Plan plan) {
        return after(locator.sync(), locator, context, timeoutMillis, validateOnly, plan);
    }

    /** For a plan that doesn't look at the catalog. A tenant's login is in it, though, so a tenant waits for a sync. */
    static CompletableFuture<Void> afterLoginCheck(
            PartitionLocator locator, RequestContext context, int timeoutMillis, Plan plan) {
        if (!context.caller().isUnrestricted()) {
            return after(locator.syncPatiently(), locator, context, timeoutMillis, false, plan);
        }
        ControllerCommands commands = new ControllerCommands(false);
        plan.addTo(commands, new SyncedTopics(locator.seenBy(context.caller()), false));
        return commands.run(locator.broker(), timeoutMillis, context);
    }

    private static CompletableFuture<Void> after(
            CompletableFuture<Boolean> sync,
            PartitionLocator locator,
            RequestContext context,
            int timeoutMillis,
            boolean validateOnly,
            Plan plan) {
        return sync.thenComposeAsync(
                synced -> {
                    if (context.caller().isRevoked()) {
                        throw new StaleMetadataException("its login has been revoked");
                    }
                    ControllerCommands commands = new ControllerCommands(validateOnly);
                    plan.addTo(commands, new SyncedTopics(locator.seenBy(context.caller()), synced));
                    return commands.run(locator.broker(), timeoutMillis, context);
                },
                context.executor());
    }

    /** @param check gives the command, or throws the {@link ApiException} to answer with */
    void add(Supplier<AdminCommand> check, Consumer<ApiError> answer) {
        try {
            pending.add(new Pending(check.get(), answer));
        } catch (ApiException e) {
            answer.accept(briefly(e));
        }
    }

    /**
     * For a revocation that finds nothing left to take. It may be the repeat of one that timed out, so its answer waits as that one's did.
     *
     * @param unheard is given the error to answer with instead, if any
     */
    void confirmRevocations(String tenant, Consumer<ApiError> unheard) {
        repeats.add(new Repeat(tenant, unheard));
    }

    CompletableFuture<Void> run(Broker broker, int timeoutMillis, RequestContext context) {
        int timeout = timeoutMillis <= 0 ? DEFAULT_TIMEOUT_MILLIS : Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS);
        CompletableFuture<Void> answered = runCommands(broker, timeout, context);
        for (Repeat repeat : repeats) {
            CompletableFuture<AdminResult> heard = broker.confirmRevocations(repeat.tenant(), timeout);
            answered = answered.thenCompose(_ -> heard)
                    .thenAcceptAsync(
                            result -> {
                                if (!result.isOk()) {
                                    repeat.unheard().accept(new ApiError(Errors.REQUEST_TIMED_OUT, result.message()));
                                }
                            },
                            context.executor());
        }
        return answered;
    }

    private CompletableFuture<Void> runCommands(Broker broker, int timeout, RequestContext context) {
        if (pending.isEmpty()) {
            return WatchedFuture.completedFuture(null);
        }
        List<AdminCommand> commands = pending.stream().map(Pending::command).toList();
        if (validateOnly) {
            answer(new DryRun(broker.cluster()).judge(commands));
            return WatchedFuture.completedFuture(null);
        }
        RequestCancellation client = context.cancellation() instanceof LateRequestCheck lateCheck
                ? lateCheck.asOldAsItMayBe()
                : context.cancellation();
        Function<List<AdminCommand>, CompletableFuture<List<AdminResult>>> sendOnceSettled =
                some -> context.onceSettled(() -> send(some, broker, timeout, client));
        var results = context.cancellation() instanceof LateRequestCheck lateCheck
                        && !lateCheck.isSettled()
                        && onlyAdd(commands)
                ? send(commands, broker, timeout, client)
                        .thenCompose(first -> repeatOvertaken(commands, first, sendOnceSettled))
                : sendOnceSettled.apply(commands);
        return results.thenAcceptAsync(this::answer, context.executor());
    }

    /** Held up, these can undo only a later command about the same topic, and the controller then turns them back. */
    private static boolean onlyAdd(List<AdminCommand> commands) {
        return commands.stream()
                .allMatch(each -> each instanceof AdminCommand.CreateTopic || each instanceof AdminCommand.GrowTopic);
    }

    /** The first command that is overtaken takes the rest of its call with it. */
    private static CompletableFuture<List<AdminResult>> repeatOvertaken(
            List<AdminCommand> commands,
            List<AdminResult> results,
            Function<List<AdminCommand>, CompletableFuture<List<AdminResult>>> send) {
        int made = results.indexOf(AdminResult.OVERTAKEN);
        return made < 0
                ? WatchedFuture.completedFuture(results)
                : send.apply(commands.subList(made, commands.size()))
                        .thenApply(rest -> Stream.concat(results.stream().limit(made), rest.stream())
                                .toList());
    }

    private static CompletableFuture<List<AdminResult>> send(
            List<AdminCommand> commands, Broker broker, int timeoutMillis, RequestCancellation client) {
        List<AdminCommand.DeleteTopic> deletions = commands.stream()
                .filter(AdminCommand.DeleteTopic.class::isInstance)
                .map(AdminCommand.DeleteTopic.class::cast)
                .toList();
        return deletions.size() == commands.size()
                ? broker.deleteTopics(deletions, timeoutMillis, client)
                : broker.administer(commands, timeoutMillis, client);
    }

    private void answer(List<AdminResult> results) {
        for (int i = 0; i < pending.size(); i++) {
            Pending each = pending.get(i);
            each.answer().accept(errorFor(each.command(), results.get(i)));
        }
    }

    /** A message may quote a name that is itself as long as a reply's strings can be. */
    static ApiError briefly(Throwable failure) {
        ApiError error = ApiError.fromThrowable(failure);
        String message = error.message();
        return message == null || message.length() <= MAX_MESSAGE_CHARS
                ? error
                : new ApiError(error.error(), message.substring(0, MAX_MESSAGE_CHARS) + "...");
    }

    private static ApiError errorFor(AdminCommand command, AdminResult result) {
        Errors error = switch (result.code()) {
            case OK -> Errors.NONE;
            case ALREADY_EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
            case NOT_FOUND ->
                command instanceof AdminCommand.CreateTopic
                        ? Errors.TOPIC_AUTHORIZATION_FAILED
                        : Errors.UNKNOWN_TOPIC_OR_PARTITION;
            case INVALID ->
                command instanceof AdminCommand.ConfigureTopic ? Errors.INVALID_CONFIG : Errors.INVALID_PARTITIONS;
            case TOO_FEW_NODES -> Errors.INVALID_REPLICATION_FACTOR;
            case TIMED_OUT -> Errors.REQUEST_TIMED_OUT;
            case OVER_QUOTA -> Errors.POLICY_VIOLATION;
            case THROTTLED -> Errors.THROTTLING_QUOTA_EXCEEDED;
        };
        return result.isOk()
                ? ApiError.NONE
                : new ApiError(
                        command instanceof TenantCommand.SelfService ? errorAboutAccess(result, error) : error,
                        result.message());
    }

    private static Errors errorAboutAccess(AdminResult result, Errors otherwise) {
        return switch (result.code()) {
            case NOT_FOUND -> Errors.CLUSTER_AUTHORIZATION_FAILED;
            case INVALID -> Errors.POLICY_VIOLATION;
            // Somebody else's change came between. Admin clients ask again after this one.
            case ALREADY_EXISTS -> Errors.NOT_CONTROLLER;
            default -> otherwise;
        };
    }
}
