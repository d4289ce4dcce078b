package quire.cli.queue;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.ShareConsumer;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.admin.Answers;
import quire.cli.support.CommandFailure;
import quire.cli.support.KafkaClients;
import quire.cli.support.MessagePrinter;
import quire.cli.support.StopRequest;
import quire.feature.queues.delivery.QueueSettings;

@Command(
        name = "consume",
        description =
                "Work as a member of a share group: print each message or run a command for it, and then acknowledge it.",
        footer = """

        Examples:
          quire queue consume acme.jobs --exec ./send-mail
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

    @Parameters(index = "1", paramLabel = "TOPIC", arity = "0..1", description = "Default: the group's name.")
    @Nullable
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
    @Nullable
    Verdict verdict;

    @Option(
            names = "--exec",
            paramLabel = "COMMAND",
            description =
                    "Run this in sh for each message, which is its standard input. Exit code 0 accepts the message, and any other releases it.")
    @Nullable
    String command;

    @Option(names = "--json", description = "Print each message as JSON, with its key, offset and count of deliveries.")
    boolean json;

    @Mixin
    KafkaClients clients;

    @Override
    public Integer call() throws InterruptedException, IOException {
        if (command != null && (verdict != null || command.isBlank())) {
            throw new CommandFailure(
                    CommandFailure.MISUSED, "--exec needs a command, whose exit code takes the place of --ack");
        }
        if (command != null) {
            Job.requireTemporaryFolder();
        }
        String source = Objects.requireNonNullElse(topic, group);
        boolean mayRenew;
        try (Admin admin = clients.admin()) {
            Answers.await(source, admin.describeTopics(List.of(source)).allTopicNames());
            mayRenew = command != null && allowsRenewal(admin);
        }
        try (var stop = new StopRequest();
                var worker = clients.shareConsumer(settings())) {
            worker.subscribe(List.of(source));
            if (command == null) {
                print(worker, stop);
            } else {
                execute(worker, new JobRunner(worker, command, json, mayRenew, stop), stop);
            }
        }
        return 0;
    }

    private Map<String, Object> settings() {
        Map<String, Object> settings = new HashMap<>(command == null ? Map.of() : JobRunner.SETTINGS);
        settings.put("group.id", group);
        settings.put("share.acknowledgement.mode", "explicit");
        settings.put("share.acquire.mode", "record_limit");
        // A message that is fetched beyond the count would have had a delivery for nothing.
        settings.put("max.poll.records", remaining == Long.MAX_VALUE && command == null ? 100 : 1);
        settings.put("fetch.max.wait.ms", (int) POLL.toMillis());
        return settings;
    }

    private boolean allowsRenewal(Admin admin) throws InterruptedException {
        try {
            return Answers.await(admin.describeConfigs(List.of(new ConfigResource(ConfigResource.Type.GROUP, group)))
                            .all())
                    .values()
                    .stream()
                    .allMatch(config -> Boolean.parseBoolean(
                            config.get(QueueSettings.RENEWAL).value()));
        } catch (GroupAuthorizationException _) {
            // A worker needn't have that right, and few groups forbid renewals.
            return true;
        }
    }

    private void print(ShareConsumer<byte[], byte[]> worker, StopRequest stop) {
        var printer = new MessagePrinter(json);
        var said = AcknowledgeType.valueOf(
                Objects.requireNonNullElse(verdict, Verdict.ACCEPT).name());
        while (remaining > 0 && !stop.hasCome()) {
            ConsumerRecords<byte[], byte[]> messages = worker.poll(POLL);
            messages.forEach(printer::print);
            if (!printer.flush()) {
                break;
            }
            messages.forEach(message -> worker.acknowledge(message, said));
            remaining -= messages.count();
            var _ = commit(worker);
        }
    }

    private void execute(ShareConsumer<byte[], byte[]> worker, JobRunner jobs, StopRequest stop)
            throws IOException, InterruptedException {
        try {
            while (jobs.isBusy() || (remaining > 0 && !stop.hasCome())) {
                remaining -= jobs.work(POLL);
                if (commit(worker)) {
                    jobs.onConfirmed();
                } else {
                    jobs.onLockLost();
                }
            }
        } finally {
            // Leaving the group gives the message to another worker.
            jobs.stopJob();
        }
    }

    /** False if some acknowledgement wasn't confirmed. */
    private static boolean commit(ShareConsumer<byte[], byte[]> worker) {
        var outcomes = worker.commitSync();
        outcomes.forEach((partition, failure) -> failure.ifPresent(cause -> System.err.println(
                "quire: messages of " + partition + " may be delivered again: " + cause.getMessage())));
        return outcomes.values().stream().allMatch(Optional::isEmpty);
    }
}
