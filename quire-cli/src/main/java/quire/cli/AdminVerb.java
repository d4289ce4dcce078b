package quire.cli;

import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Mixin;

/** A command that needs Kafka's admin client. */
abstract class AdminVerb implements Callable<Integer> {
    @Mixin
    KafkaClients clients;

    @Mixin
    Output output;

    abstract void run(Admin admin) throws InterruptedException;

    @Override
    public Integer call() throws InterruptedException {
        try (Admin admin = clients.admin()) {
            run(admin);
        }
        return 0;
    }
}
