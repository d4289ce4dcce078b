package quire.system.differential;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import quire.system.differential.client.SequenceClient;
import quire.system.differential.sequence.RequestStep;

/**
 * Kafka keeps a group that has neither members nor offsets until its next sweep, and Quire may not load it after a restart.
 * Many later answers would differ for that, so Kafka's is deleted.
 */
record BareGroups(SequenceClient kafka, SequenceClient quire, Coverage coverage) {
    void deleteThoseThatQuireLacks() {
        for (String group : SequenceClient.GROUPS) {
            int lane = quire.coordinator(group);
            if (state(kafka, lane, group).equals("Empty")
                    && state(quire, lane, group).equals("Dead")
                    && ask(kafka, lane, ApiKeys.OFFSET_FETCH, 7, "{groupId:'%s',topics:null}".formatted(group))
                            .required("topics")
                            .isEmpty()) {
                ask(kafka, lane, ApiKeys.DELETE_GROUPS, 2, "{groupsNames:['%s']}".formatted(group));
                coverage.met(ListedDifference.BARE_GROUPS);
            }
        }
    }

    private static String state(SequenceClient client, int lane, String group) {
        return ask(client, lane, ApiKeys.DESCRIBE_GROUPS, 5, "{groups:['%s']}".formatted(group))
                .at("/groups/0/groupState")
                .asText();
    }

    private static JsonNode ask(SequenceClient client, int lane, ApiKeys api, int version, String body) {
        return client.send(lane, List.of(RequestStep.of(api, version, body))).getFirst();
    }
}
