package quire.admin;

import java.util.Comparator;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Node;
import quire.model.metadata.Address;

/** Where a tenant's clients should begin. They may be told other addresses than an operator uses, such as a front door's. */
public final class BootstrapServers {
    /** Clients need only one to answer, and then learn of the rest. */
    private static final int MOST = 5;

    private BootstrapServers() {}

    public static List<String> advertisedTo(Admin admin) throws InterruptedException {
        return Answers.await(admin.describeCluster().nodes()).stream()
                .sorted(Comparator.comparingInt(Node::id))
                .limit(MOST)
                .map(node -> new Address(node.host(), node.port()).toString())
                .toList();
    }
}
