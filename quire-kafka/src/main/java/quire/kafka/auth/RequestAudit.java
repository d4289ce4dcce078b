package quire.kafka.auth;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import quire.kafka.RequestContext;
import quire.kafka.cluster.TopicIds;
import quire.kafka.names.TopicNames;
import quire.kafka.spec.MessageField;
import quire.kafka.spec.RequiredAccess;
import quire.security.Audit;
import quire.security.AuditShare;

/** Words refused and administrative requests for the {@link Audit} log. */
final class RequestAudit {
    private static final int NAMES_PER_LINE = 25;
    private static final int MAX_NAME_CHARS = TopicNames.LONGEST;
    private static final String DONE = "done";

    /** They are trusted, so nothing of theirs is left out. */
    private static final AuditShare OPERATORS = new AuditShare(Integer.MAX_VALUE);

    private RequestAudit() {}

    static void refused(RequestContext context, Errors refusal) {
        shareOf(context)
                .refusal(
                        context.principal().getName(),
                        origin(context),
                        context.header().apiKey().name,
                        refusal.name());
    }

    /** @param response ignored if there is a failure */
    static void served(
            RequestContext context,
            RequiredAccess access,
            ApiMessage request,
            ApiMessage response,
            @Nullable Throwable failure) {
        if (failure == null && response instanceof DeleteTopicsResponseData deleted) {
            // Only the reply has the name of a topic that was given by its id, and says which of several are gone.
            deleted.responses().stream()
                    .collect(Collectors.groupingBy(
                            topic -> Errors.forCode(topic.errorCode()),
                            TreeMap::new,
                            Collectors.mapping(RequestAudit::nameOf, Collectors.toList())))
                    .forEach((error, topics) -> record(
                            context,
                            topics,
                            "",
                            error == Errors.NONE
                                    ? DONE
                                    : Map.of(error, topics.size()).toString()));
            return;
        }
        String result = failure == null
                ? outcome(response)
                : Errors.forException(failure).name();
        String outcome = !isDryRun(request) ? result : result.equals(DONE) ? "dry run" : "dry run: " + result;
        Map<String, String> values = RequestedValues.of(request);
        subjects(access, request).stream()
                .collect(Collectors.groupingBy(
                        name -> values.getOrDefault(name, ""), LinkedHashMap::new, Collectors.toList()))
                .forEach((given, subjects) -> record(context, subjects, given, outcome));
    }

    private static String nameOf(DeleteTopicsResponseData.DeletableTopicResult topic) {
        return topic.name() == null || topic.name().isEmpty() ? "id:" + topic.topicId() : topic.name();
    }

    /** @param values what each of the subjects is given, or empty */
    private static void record(RequestContext context, List<String> subjects, String values, String outcome) {
        for (int from = 0; from < subjects.size(); from += NAMES_PER_LINE) {
            List<String> some = subjects.subList(from, Math.min(subjects.size(), from + NAMES_PER_LINE)).stream()
                    .map(name -> name.substring(0, Math.min(name.length(), MAX_NAME_CHARS)))
                    .toList();
            shareOf(context)
                    .record(
                            context.principal().getName(),
                            origin(context),
                            context.header().apiKey().name + " " + String.join(" ", some)
                                    + (values.isEmpty() ? "" : " " + values),
                            outcome);
        }
    }

    private static boolean isDryRun(ApiMessage request) {
        return MessageField.valuesOf("validateOnly", request).anyMatch(Boolean.TRUE::equals);
    }

    private static List<String> subjects(RequiredAccess access, ApiMessage request) {
        Stream<String> ids = request instanceof DeleteTopicsRequestData delete
                ? delete.topics().stream()
                        .map(topic -> topic.topicId())
                        .filter(TopicIds::isGiven)
                        .map(id -> "id:" + id)
                : Stream.empty();
        return Stream.concat(
                        access.needs().stream()
                                .filter(need -> need.type() != ResourceType.CLUSTER)
                                .flatMap(need -> need.names().stream()),
                        Stream.concat(ids, access.subjects().stream()))
                .toList();
    }

    private static AuditShare shareOf(RequestContext context) {
        return Objects.requireNonNullElse(context.allowance().auditShare(), OPERATORS);
    }

    /** "done", or how many of the request's parts met each error. It encodes nothing, since a name could make that fail. */
    private static String outcome(ApiMessage response) {
        var errors = new TreeMap<Errors, Integer>();
        MessageField.valuesOf("errorCode", response)
                .forEach(code -> errors.merge(Errors.forCode((Short) code), 1, Integer::sum));
        errors.remove(Errors.NONE);
        return errors.isEmpty() ? DONE : errors.toString();
    }

    private static String origin(RequestContext context) {
        return context.client().getAddress().getHostAddress();
    }
}
