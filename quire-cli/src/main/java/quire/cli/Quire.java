package quire.cli;

import java.io.PrintStream;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import quire.bench.BenchCommand;
import quire.cli.door.DoorCommand;
import quire.cli.group.GroupCommand;
import quire.cli.local.ClusterCommand;
import quire.cli.local.DemoCommand;
import quire.cli.operate.ControllerCommand;
import quire.cli.operate.JournalCommand;
import quire.cli.operate.MaintenanceCommand;
import quire.cli.operate.OperatorCommand;
import quire.cli.operate.RestoreCommand;
import quire.cli.operate.TierCommand;
import quire.cli.operate.UpgradeCommand;
import quire.cli.queue.QueueCommand;
import quire.cli.support.Failures;
import quire.cli.support.Output;
import quire.cli.support.Stdout;
import quire.cli.tenant.TenantCommands;
import quire.cli.topic.TopicCommand;
import quire.node.config.SettingsReference;

/** The entry point, and the root of the tree of commands. */
@Command(
        name = "quire",
        description = "A Kafka-protocol broker for very many partitions.",
        versionProvider = Quire.Version.class,
        subcommands = {
            DemoCommand.class,
            NodeCommand.class,
            ClusterCommand.class,
            DoorCommand.class,
            TopicCommand.class,
            GroupCommand.class,
            QueueCommand.class,
            TenantCommands.class,
            OperatorCommand.class,
            MaintenanceCommand.class,
            JournalCommand.class,
            TierCommand.class,
            RestoreCommand.class,
            ControllerCommand.class,
            UpgradeCommand.class,
            BenchCommand.class,
            RehearseCommand.class,
        },
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:Done, or the answer is yes.",
            "1:Failed, or the answer is no.",
            "2:The command line or a setting is wrong.",
            "3:The cluster could not be reached."
        },
        footer = """

                These verbs need no noun: status, health, produce, consume, safe-to-stop and decommission.

                Examples:
                  quire cluster up
                  quire topic create acme.orders --partitions 5
                  echo hello | quire topic produce acme.orders
                  quire topic consume acme.orders --until-end
                  quire cluster down""")
public final class Quire {
    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean version;

    public static void main(String[] args) {
        StopSignal.catchIfANodeIsToRun(args);
        AddressCache.shorten();
        System.setOut(new PrintStream(new Stdout(), true, System.out.charset()));
        System.exit(run(args));
    }

    public static int run(String... args) {
        return commandLine().execute(Shortcuts.expand(args));
    }

    public static CommandLine commandLine() {
        return withHelp(new CommandLine(new Quire()))
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .setExecutionStrategy(Quire::runIfLegible)
                .setParameterExceptionHandler(Failures::reportMisuse)
                .setExecutionExceptionHandler(Failures::reportFailure);
    }

    /** The JVM replaces each byte that its locale can't decode. A shell would then be given a question mark, which matches other names. */
    private static int runIfLegible(ParseResult parsed) {
        if (parsed.originalArgs().stream().anyMatch(word -> word.contains("\uFFFD"))) {
            throw new ParameterException(
                    parsed.asCommandLineList().getLast(),
                    "an argument isn't text in this locale's encoding; for UTF-8, set LC_ALL=C.UTF-8");
        }
        return new CommandLine.RunLast().execute(parsed);
    }

    /** Not by picocli's inheritance, which clashes with commands that also run on their own and so have the option. */
    private static CommandLine withHelp(CommandLine command) {
        CommandSpec spec = command.getCommandSpec();
        if (spec.findOption("--help") == null) {
            spec.addOption(OptionSpec.builder("-h", "--help")
                    .usageHelp(true)
                    .description("Show this help.")
                    .build());
        }
        if (spec.usageMessage().footer().length == 0 && !spec.subcommands().isEmpty()) {
            spec.usageMessage().footer("%nFor examples, see `" + spec.qualifiedName() + " COMMAND --help`.");
        }
        command.getSubcommands().values().forEach(Quire::withHelp);
        return command;
    }

    @Command(description = "List the settings of a node.", footer = "%nExample:%n  quire settings | grep disk")
    void settings(@Mixin Output output) {
        output.print(
                SettingsReference.rows(), () -> SettingsReference.markdown().stripTrailing());
    }

    @Command(
            description = "Print a completion script for bash and zsh.",
            footer = "%nExample:%n  source <(quire completion)")
    void completion() {
        System.out.print(AutoComplete.bash("quire", Shortcuts.addTo(commandLine())));
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"quire " + Quire.class.getPackage().getImplementationVersion()};
        }
    }
}
