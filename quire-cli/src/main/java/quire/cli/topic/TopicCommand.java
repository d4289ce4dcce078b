package quire.cli.topic;

import static quire.admin.Answers.await;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicExistsException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.admin.SettingChanges;
import quire.admin.TopicDetails;
import quire.cli.support.AdminVerb;
import quire.cli.support.ClusterApi;
import quire.cli.support.CommandFailure;
import quire.cli.support.KafkaClients;

@Command(
        name = "topic",
        description = "Manage topics, and write and read their messages.",
        subcommands = {
            TopicCommand.Create.class,
            TopicCommand.ListAll.class,
            TopicCommand.Describe.class,
            TopicCommand.Alter.class,
            TopicMoveCommand.class,
            TopicCommand.Delete.class,
            ProduceCommand.class,
            ConsumeCommand.class
        })
public final class TopicCommand {
    @Command(
            name = "create",
            description = "Create a topic. Name it TENANT.NAME, unless your login has short names.",
            footer = """

            Example:
              quire topic create acme.orders --partitions 5 --set retention.ms=1h""")
    static final class Create extends AdminVerb {
        @Parameters(paramLabel = "TOPIC")
        String topic;

        @Option(
                names = {"-p", "--partitions"},
                paramLabel = "N",
                description = "Default: the nodes' topics.default.partitions.")
        @Nullable
        Integer partitions;

        @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A topic setting, such as retention.ms.")
        Map<String, String> settings = new LinkedHashMap<>();

        @Option(names = "--if-absent", description = "Succeed if the topic already exists.")
        boolean ifAbsent;

        @Override
        protected void run(Admin admin) throws InterruptedException {
            var wanted = new NewTopic(topic, Optional.ofNullable(partitions), Optional.empty())
                    .configs(SettingChanges.withoutUnits(settings));
            try {
                await(admin.createTopics(List.of(wanted)).all());
                output.print(Map.of("topic", topic, "created", true), () -> "Created " + topic + ".");
            } catch (TopicExistsException e) {
                if (!ifAbsent) {
                    throw new CommandFailure("topic " + topic + " already exists");
                }
                output.print(Map.of("topic", topic, "created", false), () -> topic + " already exists.");
            }
        }
    }

    @Command(name = "list", description = "List topics.", footer = "%nExample:%n  quire topic list acme.")
    static final class ListAll extends AdminVerb {
        @Parameters(paramLabel = "PREFIX", arity = "0..1", description = "Only names that start with this.")
        String prefix = "";

        @Override
        protected void run(Admin admin) throws InterruptedException {
            List<String> names = await(admin.listTopics().names()).stream()
                    .filter(name -> name.startsWith(prefix))
                    .sorted()
                    .toList();
            output.print(names, () -> String.join("\n", names));
        }
    }

    @Command(
            name = "describe",
            description = "Show a topic's settings, and each partition's replicas, offsets, journal and pieces.",
            footer = "%nExample:%n  quire topic describe acme.orders --json")
    static final class Describe extends AdminVerb {
        @Parameters(paramLabel = "TOPIC")
        String topic;

        @Override
        protected void run(Admin admin) throws InterruptedException {
            TopicDetails details = TopicDetails.fetch(
                    admin, topic, _ -> true, () -> TopicText.placement(new ClusterApi(clients.bootstrap), topic));
            output.print(details, () -> TopicText.forPeople(details));
        }
    }

    @Command(name = "alter", description = "Add partitions to a topic, or change its settings.", footer = """

            Example:
              quire topic alter acme.orders --partitions 10 --unset retention.ms""")
    static final class Alter extends AdminVerb {
        @Parameters(paramLabel = "TOPIC")
        String topic;

        @Option(
                names = {"-p", "--partitions"},
                paramLabel = "N",
                description = "The new total.")
        @Nullable
        Integer partitions;

        @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Change a setting.")
        Map<String, String> set = new LinkedHashMap<>();

        @Option(names = "--unset", paramLabel = "KEY", description = "Return a setting to its default.")
        List<String> unset = new ArrayList<>();

        @Override
        protected void run(Admin admin) throws InterruptedException {
            List<AlterConfigOp> changes = SettingChanges.of(set, unset);
            if (changes.isEmpty() && partitions == null) {
                throw new CommandFailure(CommandFailure.MISUSED, "give --partitions, --set or --unset");
            }
            if (partitions == null) {
                configure(admin, changes, false);
            } else {
                grow(admin, partitions, changes);
            }
            output.print(Map.of("topic", topic, "altered", true), () -> "Altered " + topic + ".");
        }

        /** No one request does both. Settings can be checked in full beforehand, and may delete messages, so they come last. */
        private void grow(Admin admin, int total, List<AlterConfigOp> changes) throws InterruptedException {
            configure(admin, changes, true);
            await(
                    topic,
                    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(total)))
                            .all());
            try {
                configure(admin, changes, false);
            } catch (KafkaException e) {
                CommandFailure failure = KafkaClients.explain(e);
                throw new CommandFailure(
                        failure.exitCode(),
                        "%s now has %d partitions, but its settings may not have changed: %s"
                                .formatted(topic, total, failure.getMessage()));
            }
        }

        private void configure(Admin admin, List<AlterConfigOp> changes, boolean validateOnly)
                throws InterruptedException {
            if (!changes.isEmpty()) {
                var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
                var options = new AlterConfigsOptions().validateOnly(validateOnly);
                await(
                        topic,
                        admin.incrementalAlterConfigs(Map.of(resource, changes), options)
                                .all());
            }
        }
    }

    @Command(
            name = "delete",
            description = "Delete a topic and all its messages.",
            footer = "%nExample:%n  quire topic delete acme.orders")
    static final class Delete extends AdminVerb {
        @Parameters(paramLabel = "TOPIC")
        String topic;

        @Override
        protected void run(Admin admin) throws InterruptedException {
            await(topic, admin.deleteTopics(List.of(topic)).all());
            output.print(Map.of("topic", topic, "deleted", true), () -> "Deleted " + topic + ".");
        }
    }
}
