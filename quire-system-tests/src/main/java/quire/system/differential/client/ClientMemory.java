package quire.system.differential.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import quire.system.differential.sequence.RequestStep;

/** What a client remembers from answers, to use in later requests. */
final class ClientMemory {
    static final class MemberView {
        String id = "";
        int epoch;
        JsonNode assigned = JsonNodeFactory.instance.arrayNode();
    }

    static final class FetchSessionView {
        int id;
        int epoch;
    }

    final TopicView topics = new TopicView();
    final Map<String, Long> producerIds = new HashMap<>();
    private final Map<String, MemberView> members = new HashMap<>();
    private final Map<Integer, FetchSessionView> sessions = new HashMap<>();

    MemberView member(String group, String name) {
        return members.computeIfAbsent(group + "/" + name, _ -> new MemberView());
    }

    /** The group and name of the classic member that was given this id, or else the id. */
    String meaningOfMemberId(String id) {
        return members.entrySet().stream()
                .filter(member -> !id.isEmpty() && member.getValue().id.equals(id))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(id);
    }

    /** @param lane the Quire node that the fetches go to */
    FetchSessionView session(int lane) {
        return sessions.computeIfAbsent(lane, _ -> new FetchSessionView());
    }

    void forgetSessions() {
        sessions.clear();
    }

    /** Adds the fact {@code newProducer} to each batch of an idempotent producer. */
    void learnOfWrites(RequestStep request, Map<String, String> facts) {
        for (JsonNode topic : request.body().path("topicData")) {
            String name = Fields.topic(topic).asText();
            String key = topic.has("topicId") ? topics.meaningOfId(topics.id(name)) : name;
            for (JsonNode sent : Fields.partitions(topic)) {
                int index = Fields.partition(sent).asInt();
                String path = "responses[%s].partitionResponses[%d].".formatted(key, index);
                String offset = Errors.NONE.name().equals(facts.get(path + "errorCode"))
                        ? facts.get(path + "baseOffset")
                        : null;
                var view = topics.partition(name, index);
                SentBatches history =
                        view.producers.get(sent.at("/records/producer").asText());
                if (history != null
                        && !history.isNew()
                        && sent.at("/records/sequence").asText().equals("older")) {
                    // Only Quire may accept it, and both clients must go on to send the same.
                    continue;
                }
                if (offset != null) {
                    view.end = Math.max(
                            view.end,
                            Long.parseLong(offset) + sent.at("/records/count").asInt());
                }

                if (history != null) {
                    facts.put(path + "newProducer", "" + history.isNew());
                    history.answered(offset != null);
                }
            }
        }
    }

    void learn(RequestStep request, int lane, JsonNode answer) {
        JsonNode body = request.body();
        Errors error = Errors.forCode((short) answer.path("errorCode").asInt());
        String group = body.path("groupId").asText();
        String name = body.path("memberId").asText();
        switch (request.api()) {
            case JOIN_GROUP -> {
                if (error == Errors.NONE || error == Errors.MEMBER_ID_REQUIRED) {
                    member(group, name).id = answer.path("memberId").asText();
                    member(group, name).epoch = answer.path("generationId").asInt();
                } else if (error == Errors.UNKNOWN_MEMBER_ID) {
                    members.remove(group + "/" + name);
                }
            }
            case CONSUMER_GROUP_HEARTBEAT -> {
                if (error == Errors.NONE && answer.path("memberEpoch").asInt() > 0) {
                    MemberView member = member(group, name);
                    member.epoch = answer.path("memberEpoch").asInt();
                    if (answer.hasNonNull("assignment")) {
                        member.assigned = answer.at("/assignment/topicPartitions");
                    }
                } else if (error != Errors.INVALID_REQUEST) {
                    members.remove(group + "/" + name);
                }
            }
            case DELETE_RECORDS ->
                body.path("topics")
                        .forEach(topic -> Fields.partitions(topic)
                                .forEach(partition -> topics.partition(
                                                Fields.topic(topic).asText(),
                                                Fields.partition(partition).asInt())
                                        .trimmed = true));
            case FETCH -> {
                if (body.has("sessionId")) {
                    FetchSessionView session = session(lane);
                    int id = answer.path("sessionId").asInt();
                    session.epoch = id == 0 ? 0 : id == session.id ? session.epoch + 1 : 1;
                    session.id = id;
                }
            }
            default -> {}
        }
    }
}
