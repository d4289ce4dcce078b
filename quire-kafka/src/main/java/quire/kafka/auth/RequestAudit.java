package quire.kafka.auth;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;
import quire.kafka.RequestContext;
import quire.kafka.cluster.TopicIds;
import quire.security.Audit;

/** Words refused and administrative requests for the {@link Audit} log. */
final class RequestAudit {
    private static final Set<ApiKeys> ADMINISTRATIVE = EnumSet.of(
            ApiKeys.CREATE_TOPICS,
            ApiKeys.CREATE_PARTITIONS,
            ApiKeys.DELETE_TOPICS,
            ApiKeys.DELETE_RECORDS,
            ApiKeys.ALTER_CONFIGS,
            ApiKeys.INCREMENTAL_ALTER_CONFIGS,
            ApiKeys.DELETE_GROUPS,
            ApiKeys.OFFSET_DELETE);
    private static final int NAMES_PER_LINE = 25;
    private static final int MAX_NAME_CHARS = 256;

    private RequestAudit() {}

    static boolean isAdministrative(ApiKeys key) {
        return ADMINISTRATIVE.contains(key);
    }

    static void refused(RequestContext context, Errors refusal) {
        Audit.refusal(
                context.principal().getName(), origin(context), context.header().apiKey().name, refusal.name());
    }

    /** @param response ignored if there is a failure */
    static void served(
            RequestContext context, Needs needs, ApiMessage request, ApiMessage response, @Nullable Throwable failure) {
        List<String> subjects = subjects(needs, request);
        String outcome = failure == null
                ? outcome(context, response)
                : Errors.forException(failure).name();
        for (int from = 0; from < subjects.size(); from += NAMES_PER_LINE) {
            List<String> some = subjects.subList(from, Math.min(subjects.size(), from + NAMES_PER_LINE));
            Audit.record(
                    context.principal().getName(),
                    origin(context),
                    context.header().apiKey().name + " " + String.join(" ", some),
                    outcome);
        }
    }

    private static List<String> subjects(Needs needs, ApiMessage request) {
        Stream<String> ids = request instanceof DeleteTopicsRequestData delete
                ? delete.topics().stream()
                        .map(topic -> topic.topicId())
                        .filter(TopicIds::isGiven)
                        .map(id -> "id:" + id)
                : Stream.empty();
        return Stream.concat(Stream.concat(needs.groups().stream(), needs.topics().stream()), ids)
                .map(name -> name.substring(0, Math.min(name.length(), MAX_NAME_CHARS)))
                .toList();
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
