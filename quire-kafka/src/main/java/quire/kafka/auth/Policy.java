package quire.kafka.auth;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import quire.kafka.ApiHandler;
import quire.kafka.Caller;
import quire.kafka.RequestContext;
import quire.kafka.net.Route;
import quire.security.Audit;

/** Stands between clients and every API. It is there with authentication off too, so a missing rule shows at once. */
public final class Policy {
    private static final Set<ApiKeys> ADMINISTRATIVE = EnumSet.of(
            ApiKeys.CREATE_TOPICS,
            ApiKeys.CREATE_PARTITIONS,
            ApiKeys.DELETE_TOPICS,
            ApiKeys.DELETE_RECORDS,
            ApiKeys.ALTER_CONFIGS,
            ApiKeys.INCREMENTAL_ALTER_CONFIGS,
            ApiKeys.DELETE_GROUPS,
            ApiKeys.OFFSET_DELETE);
    private static final int NAMES_PER_AUDIT_LINE = 25;

    private Policy() {}

    /** @throws IllegalArgumentException if one of the APIs has no rule */
    public static List<Route> guard(List<Route> selfGuarded, List<ApiHandler> handlers) {
        for (Route route : selfGuarded) {
            if (!Rules.SELF_GUARDED.contains(route.key())) {
                throw new IllegalArgumentException(route.key() + " isn't known to check its own callers");
            }
        }
        return Stream.concat(
                        selfGuarded.stream(),
                        handlers.stream().map(Policy::guard).map(Route::to))
                .toList();
    }

    private static ApiHandler guard(ApiHandler handler) {
        Function<ApiMessage, Needs> rule = Rules.of(handler.key());
        return handler.withAction((context, request) -> context.principal() == KafkaPrincipal.ANONYMOUS
                ? handler.action().apply(context, request)
                : serve(handler, rule.apply(request), context, request));
    }

    private static CompletableFuture<? extends ApiMessage> serve(
            ApiHandler handler, Needs needs, RequestContext context, ApiMessage request) {
        Caller caller = context.caller();
        Errors refusal = needs.refusalFor(caller);
        if (refusal != Errors.NONE) {
            Audit.refusal(context.principal().getName(), origin(context), handler.key().name, refusal.name());
            return CompletableFuture.failedFuture(refusal.exception());
        }
        CompletableFuture<? extends ApiMessage> reply = handler.action().apply(context, request);
        if (handler.key() == ApiKeys.LIST_GROUPS) {
            return reply.thenApplyAsync(all -> onlyOwn((ListGroupsResponseData) all, caller), context.executor());
        }
        if (!ADMINISTRATIVE.contains(handler.key())) {
            return reply;
        }
        return reply.whenCompleteAsync(
                (response, failure) -> audit(
                        context,
                        subjects(needs, request),
                        failure == null
                                ? outcome(context, response)
                                : Errors.forException(failure).name()),
                context.executor());
    }

    private static ListGroupsResponseData onlyOwn(ListGroupsResponseData all, Caller caller) {
        return all.setGroups(all.groups().stream()
                .filter(group -> caller.mayName(group.groupId()))
                .toList());
    }

    private static List<String> subjects(Needs needs, ApiMessage request) {
        Stream<String> ids = request instanceof DeleteTopicsRequestData delete
                ? delete.topics().stream()
                        .map(topic -> topic.topicId())
                        .filter(id -> !id.equals(Uuid.ZERO_UUID))
                        .map(id -> "id:" + id)
                : Stream.empty();
        return Stream.concat(Stream.concat(needs.groups().stream(), needs.topics().stream()), ids)
                .map(name -> name.substring(0, Math.min(name.length(), 256)))
                .toList();
    }

    private static void audit(RequestContext context, List<String> subjects, String outcome) {
        for (int from = 0; from < subjects.size(); from += NAMES_PER_AUDIT_LINE) {
            List<String> some = subjects.subList(from, Math.min(subjects.size(), from + NAMES_PER_AUDIT_LINE));
            Audit.record(
                    context.principal().getName(),
                    origin(context),
                    context.header().apiKey().name + " " + String.join(" ", some),
                    outcome);
        }
    }

    /** "done", or how many of the request's parts met each error. */
    private static String outcome(RequestContext context, ApiMessage response) {
        var errors = new TreeMap<>(AbstractResponse.parseResponse(
                        context.header().apiKey(),
                        MessageUtil.toByteBufferAccessor(response, context.version()),
                        context.version())
                .errorCounts());
        errors.remove(Errors.NONE);
        return errors.isEmpty() ? "done" : errors.toString();
    }

    private static String origin(RequestContext context) {
        return context.client().getAddress().getHostAddress();
    }
}
