package quire.cli.queue;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.admin.Answers;
import quire.cli.support.KafkaClients;
import quire.cli.support.MessagePrinter;

@Command(
        name = "consume",
        description = "Work as a member of a share group: print each message, and then acknowledge it.",
        footer = """

        Examples:
          quire queue consume acme.workers acme.jobs
          quire queue consume acme.workers acme.jobs --count 1 --ack release --json""")
final class QueueConsumeCommand implements Callable<Integer> {
    private static final Duration POLL = Duration.ofMillis(200);

    enum Verdict {
        ACCEPT,
        RELEASE,
        REJECT
    }

    @Parameters(index = "0", paramLabel = "GROUP")
    String group;

    @Parameters(index = "1", paramLabel = "TOPIC")
    String topic;

    @Option(
            names = {"-n", "--count"},
            paramLabel = "N",
            description = "Stop after this many messages.")
    long remaining = Long.MAX_VALUE;

    @Option(
            names = "--ack",
            paramLabel = "accept|release|reject",
            description = "What to say of each message. Default: accept.")
    Verdict verdict = Verdict.ACCEPT;

    @Option(names = "--json", description = "Print each message as JSON, with its key, offset and count of deliveries.")
    boolean json;

    @Mixin
    KafkaClients clients;

    @Override
    public Integer call() throws InterruptedException {
        try (Admin admin = clients.admin()) {
            Answers.await(topic, admin.describeTopics(List.of(topic)).allTopicNames());
        }
        var printer = new MessagePrinter(json);
        // A message that is fetched beyond the count would have had a delivery for nothing.
        int atOnce = remaining == Long.MAX_VALUE ? 100 : 1;
        try (var worker = clients.shareConsumer(Map.of(
                "group.id",
                group,
                "share.acknowledgement.mode",
                "explicit",
                "share.acquire.mode",
                "record_limit",
                "max.poll.records",
                atOnce,
                "fetch.max.wait.ms",
                (int) POLL.toMillis()))) {
            worker.subscribe(List.of(topic));
            while (remaining > 0) {
                ConsumerRecords<byte[], byte[]> messages = worker.poll(POLL);
                messages.forEach(printer::print);
                if (!printer.flush()) {
                    break;
                }
                messages.forEach(message -> worker.acknowledge(message, AcknowledgeType.valueOf(verdict.name())));
                remaining -= messages.count();
                worker.commitSync()
                        .forEach((partition, failure) -> failure.ifPresent(cause -> System.err.println(
                                "quire: messages of " + partition + " may be delivered again: " + cause.getMessage())));
            }
        }
        return 0;
    }
}
