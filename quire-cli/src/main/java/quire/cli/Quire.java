package quire.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.KafkaException;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;
import quire.bench.BenchCommand;
import quire.http.ApiException;
import quire.node.InvalidConfigException;
import quire.node.SettingsReference;

/** The entry point, and the one place where failures become messages and exit codes. */
@Command(
        name = "quire",
        description = "A Kafka-protocol broker for very many partitions.",
        versionProvider = Quire.Version.class,
        subcommands = {
            DemoCommand.class,
            NodeCommand.class,
            ClusterCommand.class,
            TopicCommand.class,
            GroupCommand.class,
            TenantCommands.class,
            OperatorCommand.class,
            MaintenanceCommand.class,
            JournalCommand.class,
            ControllerCommand.class,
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
        System.exit(run(args));
    }

    static int run(String... args) {
        return commandLine().execute(Shortcuts.expand(args));
    }

    static CommandLine commandLine() {
        return withHelp(new CommandLine(new Quire()))
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setUsageHelpWidth(100)
                .setParameterExceptionHandler(Quire::reportMisuse)
                .setExecutionExceptionHandler(Quire::reportFailure);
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
        System.out.print(AutoComplete.bash("quire", commandLine()));
    }

    private static int reportMisuse(ParameterException misuse, String[] args) {
        CommandLine command = misuse.getCommandLine();
        String message = Objects.toString(misuse.getMessage());
        if (message.equals("Missing required subcommand")) {
            command.usage(command.getErr());
            return CommandFailure.MISUSED;
        }
        List<String> near = misuse instanceof UnmatchedArgumentException u ? u.getSuggestions() : List.of();
        String advice = near.isEmpty()
                ? "see `" + command.getCommandSpec().qualifiedName() + " --help`"
                : "did you mean " + near.getFirst() + "?";
        return report(
                command,
                new CommandFailure(
                        CommandFailure.MISUSED,
                        message.replaceFirst("^Error: ", "")
                                        .replaceFirst("^Unmatched (arguments?) (at|from) index \\d+", "unexpected $1")
                                + "; " + advice));
    }

    private static int reportFailure(Exception thrown, CommandLine command, ParseResult parsed) throws Exception {
        return report(
                command,
                switch (thrown) {
                    case CommandFailure failure -> failure;
                    case InvalidConfigException e -> new CommandFailure(CommandFailure.MISUSED, describe(e));
                    case ApiException e -> new CommandFailure(e.reason());
                    case KafkaException e -> KafkaClients.explain(e);
                    case UncheckedIOException e -> new CommandFailure(describe(Objects.requireNonNull(e.getCause())));
                    case IOException e -> new CommandFailure(describe(e));
                    // A bug, whose stack trace is wanted.
                    default -> throw thrown;
                });
    }

    /** The JDK's file errors often have only a path as their message, and their type says the rest. */
    private static String describe(Throwable thrown) {
        String message = thrown.getMessage();
        return switch (thrown) {
            case NoSuchFileException e -> e.getFile() + ": no such file or folder";
            case FileAlreadyExistsException e -> e.getFile() + ": a file is in the way";
            case AccessDeniedException e ->
                e.getFile() + ": permission denied to user " + System.getProperty("user.name");
            default -> message == null || !message.contains(" ") ? thrown.toString() : message;
        };
    }

    private static int report(CommandLine command, CommandFailure failure) {
        command.getErr()
                .println("quire: " + Objects.toString(failure.getMessage()).replaceAll("\\s*\\R\\s*", " "));
        return failure.exitCode();
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"quire " + Quire.class.getPackage().getImplementationVersion()};
        }
    }
}
