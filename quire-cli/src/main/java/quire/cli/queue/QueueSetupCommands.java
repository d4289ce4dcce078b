package quire.cli.queue;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.admin.QueueSetup;
import quire.cli.support.AdminVerb;
import quire.cli.support.CommandFailure;
import quire.feature.queues.delivery.QueueSettings;

/** Making a queue, and changing its settings. */
final class QueueSetupCommands {
    private QueueSetupCommands() {}

    static final class SettingOptions {
        @Option(
                names = "--lock",
                paramLabel = "TIME",
                description = "How long a worker has for a job, such as 5m. At first, 30s.")
        @Nullable
        String lock;

        @Option(
                names = "--max-deliveries",
                paramLabel = "N",
                description = "Before a job is given up. At first, 5 with a dead-letter topic.")
        @Nullable
        String maxDeliveries;

        @Option(
                names = "--dead-letter-topic",
                paramLabel = "TOPIC",
                description =
                        "Gets the jobs that are given up or rejected, and is made unless it exists. At first, GROUP-dead. '' for none.")
        @Nullable
        String deadLetterTopic;

        @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Any other setting of a share group.")
        Map<String, String> others = new LinkedHashMap<>();

        Map<String, String> chosen() {
            var settings = new LinkedHashMap<>(others);
            add(settings, QueueSettings.LOCK_MS, lock);
            add(settings, QueueSettings.MAX_DELIVERIES, maxDeliveries);
            add(settings, QueueSettings.DEAD_LETTER_TOPIC, deadLetterTopic);
            return settings;
        }

        private static void add(Map<String, String> settings, String key, @Nullable String value) {
            if (value != null && settings.put(key, value) != null) {
                throw new CommandFailure(CommandFailure.MISUSED, key + " is given both by --set and by its own flag");
            }
        }
    }

    @Command(
            name = "create",
            description = {
                "Create a queue: a share group, its topic, and a topic for its dead letters.",
                "It begins at the topic's oldest message, and gets no message of an open or aborted transaction."
            },
            footer = """

            Examples:
              quire queue create acme.jobs --lock 5m
              quire queue create acme.mailers --topic acme.orders""")
    static final class Create extends AdminVerb {
        @Parameters(paramLabel = "GROUP")
        String group;

        @Option(
                names = "--topic",
                paramLabel = "TOPIC",
                description = "Holds the jobs, and is made unless it exists. Default: the group's name.")
        @Nullable
        String topic;

        @Option(
                names = {"-p", "--partitions"},
                paramLabel = "N",
                description = "Default: the nodes' topics.default.partitions.")
        @Nullable
        Integer partitions;

        @Mixin
        SettingOptions settings;

        @Override
        protected void run(Admin admin) throws InterruptedException {
            QueueSetup.Created queue = new QueueSetup(admin, clients, group)
                    .create(Objects.requireNonNullElse(topic, group), partitions, settings.chosen());
            output.print(
                    queue,
                    () -> "Created %s. It delivers the messages of topic %s, and %s."
                            .formatted(
                                    group,
                                    queue.topic(),
                                    queue.deadLetterTopic().isEmpty()
                                            ? "drops those that are rejected"
                                            : "its dead letters go to " + queue.deadLetterTopic()));
        }
    }

    @Command(
            name = "alter",
            description = "Change a queue's settings. Its workers may go on meanwhile.",
            footer =
                    "%nExample:%n  quire queue alter acme.jobs --max-deliveries 10 --set share.redelivery.backoff.ms=5s")
    static final class Alter extends AdminVerb {
        @Parameters(paramLabel = "GROUP")
        String group;

        @Mixin
        SettingOptions settings;

        @Option(
                names = "--unset",
                paramLabel = "KEY",
                description = "Return a setting to a plain share group's default.")
        List<String> unset = new ArrayList<>();

        @Override
        protected void run(Admin admin) throws InterruptedException {
            Map<String, String> set = settings.chosen();
            if (set.isEmpty() && unset.isEmpty()) {
                throw new CommandFailure(
                        CommandFailure.MISUSED, "give --lock, --max-deliveries, --dead-letter-topic, --set or --unset");
            }
            new QueueSetup(admin, clients, group).alter(set, unset);
            output.print(Map.of("queue", group, "altered", true), () -> "Altered " + group + ".");
        }
    }
}
