package quire.cli.support;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.MaxValuesExceededException;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;
import quire.http.ApiException;
import quire.input.InputException;

/** The one place where failures become messages and exit codes. */
public final class Failures {
    private Failures() {}

    public static int reportMisuse(ParameterException misuse, String[] args) {
        CommandLine command = misuse.getCommandLine();
        String message = Objects.toString(misuse.getMessage());
        if (message.equals("Missing required subcommand")) {
            command.usage(command.getErr());
            return CommandFailure.MISUSED;
        }
        if (misuse instanceof MaxValuesExceededException && repeatedOption(command, args) instanceof String option) {
            message = option + " is given twice" + (option.equals("--data") ? ", but a node has one folder" : "");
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

    /** The parser words a repeat within a group of options as a dump of its matches. */
    private static @Nullable String repeatedOption(CommandLine command, String[] args) {
        Set<String> seen = new HashSet<>();
        return Stream.of(args)
                .map(word -> word.replaceFirst("(?s)=.*", ""))
                .filter(name -> command.getCommandSpec().findOption(name) instanceof OptionSpec option
                        && name.startsWith("--")
                        && !option.isMultiValue()
                        && !seen.add(name))
                .findFirst()
                .orElse(null);
    }

    public static int reportFailure(Exception thrown, CommandLine command, ParseResult parsed) throws Exception {
        return report(
                command,
                switch (thrown) {
                    case CommandFailure failure -> failure;
                    case InputException e -> new CommandFailure(CommandFailure.MISUSED, describe(e));
                    case ConfigException e -> new CommandFailure(CommandFailure.MISUSED, describe(e));
                    case ApiException e ->
                        new CommandFailure(e.isMisuse() ? CommandFailure.MISUSED : CommandFailure.FAILED, e.reason());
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
                .println("quire: "
                        + Printable.line(Objects.toString(failure.getMessage()).replaceAll("\\s*\\R\\s*", " ")));
        return failure.exitCode();
    }
}
