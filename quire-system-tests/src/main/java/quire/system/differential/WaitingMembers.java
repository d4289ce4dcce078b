package quire.system.differential;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;
import quire.system.differential.client.SequenceClient;
import quire.system.differential.sequence.RequestStep;
import quire.system.differential.service.Pipe;

/**
 * Classic members' requests that the coordinator holds until other members have acted. The sequence goes on meanwhile.
 * Once one side answers such a request, the other must.
 */
final class WaitingMembers {
    private static final int HELD_AFTER_MILLIS = 400;
    private static final int RELEASE_MILLIS = 10;
    private static final int OTHER_SIDE_MILLIS = 20_000;

    private record HeldRequest(
            RequestStep request, int lane, CompletableFuture<ObjectNode> kafka, CompletableFuture<ObjectNode> quire) {
        boolean isAnsweredWithin(int millis) {
            return CompletableFuture.anyOf(kafka, quire)
                    .thenApply(_ -> true)
                    .completeOnTimeout(false, millis, TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    private final SequenceClient kafka;
    private final SequenceClient quire;
    private final Judge judge;
    private final Map<String, HeldRequest> held = new LinkedHashMap<>();
    private boolean waited;

    WaitingMembers(SequenceClient kafka, SequenceClient quire, Judge judge) {
        this.kafka = kafka;
        this.quire = quire;
        this.judge = judge;
    }

    static boolean mayWait(RequestStep request) {
        return request.api() == ApiKeys.JOIN_GROUP || request.api() == ApiKeys.SYNC_GROUP;
    }

    /** A member that is waiting already sends nothing. */
    void send(int lane, RequestStep request) {
        String member = request.body().path("groupId") + "/" + request.body().path("memberId");
        if (!held.containsKey(member) && !wouldUnsettleGroup(lane, request)) {
            var sent = new HeldRequest(request, lane, kafka.sendAside(lane, request), quire.sendAside(lane, request));
            held.put(member, sent);
            waited |= !sent.isAnsweredWithin(HELD_AFTER_MILLIS);
            awaitWrites(lane, request);
        }
        collect();
    }

    /**
     * Given a former member's id, the coordinator library drops an empty group of the consumer protocol from its memory, but
     * not from its log. On both sides, other groups' writes then decide what is seen of it.
     */
    private boolean wouldUnsettleGroup(int lane, RequestStep request) {
        if (request.api() != ApiKeys.JOIN_GROUP || !kafka.joinsWithAnId(request)) {
            return false;
        }
        String body = "{groupIds:[%s]}".formatted(request.body().path("groupId"));
        ObjectNode described = kafka.send(lane, List.of(RequestStep.of(ApiKeys.CONSUMER_GROUP_DESCRIBE, 1, body)))
                .getFirst();
        return described.at("/groups/0/groupState").asText().equals("Empty");
    }

    /** A new group is answered for before it is written, and can be described only afterwards. This waits for that. */
    private void awaitWrites(int lane, RequestStep request) {
        String body = "{groupId:%s,topics:[],requireStable:true}"
                .formatted(request.body().path("groupId"));
        List<RequestStep> barrier = List.of(RequestStep.of(ApiKeys.OFFSET_FETCH, 7, body));
        kafka.send(lane, barrier);
        quire.send(lane, barrier);
    }

    void collect() {
        held.values().removeIf(each -> {
            if (!each.isAnsweredWithin(RELEASE_MILLIS)) {
                return false;
            }
            judge.compare(each.request(), each.lane(), answer(each.kafka()), answer(each.quire()));
            return true;
        });
    }

    private static List<ObjectNode> answer(CompletableFuture<ObjectNode> future) {
        ObjectNode none = JsonNodeFactory.instance.objectNode().put(Pipe.UNANSWERED, "still held");
        return List.of(future.completeOnTimeout(none, OTHER_SIDE_MILLIS, TimeUnit.MILLISECONDS)
                .join());
    }

    /** Whether a request was ever taken to be held. It may only have been slow, and then others overtook it. */
    boolean hasWaited() {
        return waited;
    }

    void forget() {
        held.clear();
    }
}
