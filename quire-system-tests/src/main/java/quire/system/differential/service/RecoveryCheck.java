package quire.system.differential.service;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;

/** Tells when a service has got over a restart. */
final class RecoveryCheck {
    private RecoveryCheck() {}

    /** Every node has loaded its groups, and sees just the running nodes, all in sync on every partition. */
    static boolean servesAll(ComparedService service) {
        List<Integer> nodes = service.nodes();
        for (int node : nodes) {
            try (Pipe pipe = service.connect(node)) {
                if (!succeeded(pipe.ask(new FindCoordinatorRequestData().setKey("any"), 3))
                        || !succeeded(pipe.asJavaClient().ask(new ListGroupsRequestData(), 0))) {
                    return false;
                }
                JsonNode metadata = pipe.ask(new MetadataRequestData().setTopics(null), 12);
                if (metadata.path("brokers").size() != nodes.size()
                        || !metadata.findParents("leaderId").stream()
                                .allMatch(partition -> isSettled(partition, nodes))) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Leadership returns to the first replica some seconds after that one has. */
    private static boolean isSettled(JsonNode partition, List<Integer> nodes) {
        int leader = partition.path("leaderId").asInt();
        int preferred = partition.at("/replicaNodes/0").asInt();
        return partition.path("isrNodes").size() == nodes.size()
                && (nodes.contains(preferred) ? leader == preferred : nodes.contains(leader));
    }

    private static boolean succeeded(JsonNode answer) {
        return answer.path("errorCode").asInt(-1) == 0;
    }
}
