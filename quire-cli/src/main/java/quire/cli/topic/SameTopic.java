package quire.cli.topic;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import quire.admin.Answers;
import quire.cli.support.CommandFailure;
import quire.cli.support.KafkaClients;

/** A consumer keeps its position by a topic's name, and would go on from there in the next topic of that name. */
final class SameTopic implements AutoCloseable {
    private static final int TRY_MILLIS = 5_000;
    private static final int TRIES = 6;

    private final String name;
    private final KafkaClients clients;
    private final Uuid id;
    private Admin admin;

    SameTopic(String name, KafkaClients clients) throws InterruptedException {
        this.name = name;
        this.clients = clients;
        admin = clients.admin();
        try {
            id = presentId();
        } catch (InterruptedException | RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Shows that all that was fetched before the call came from the topic that had the name at first. */
    void require() throws InterruptedException {
        if (!presentId().equals(id)) {
            throw new CommandFailure(name + " was deleted and created again while it was read");
        }
    }

    /** Each try has a new client. An old one can spend its whole time on a frozen node, where it would also ask for another. */
    private Uuid presentId() throws InterruptedException {
        var options = new DescribeTopicsOptions().timeoutMs(TRY_MILLIS);
        for (int tries = 1; ; tries++) {
            try {
                var described = admin.describeTopics(List.of(name), options)
                        .topicNameValues()
                        .get(name);
                return Answers.await(name, Objects.requireNonNull(described)).topicId();
            } catch (TimeoutException e) {
                if (tries == TRIES) {
                    throw e;
                }
                close();
                admin = clients.admin();
            }
        }
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
