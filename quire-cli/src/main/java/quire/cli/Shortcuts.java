package quire.cli;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine;

/** What may be typed in place of a noun and a verb. */
final class Shortcuts {
    private static final Map<String, String> NOUN_BY_VERB = Map.of(
            "status", "cluster",
            "health", "cluster",
            "produce", "topic",
            "consume", "topic",
            "safe-to-stop", "node",
            "decommission", "node");

    private Shortcuts() {}

    static String[] expand(String... args) {
        if (args.length == 0) {
            return args;
        }
        List<String> rest = List.of(args).subList(1, args.length);
        if (args[0].equals("help")) {
            return expand(Stream.concat(rest.stream(), Stream.of("--help")).toArray(String[]::new));
        }
        return Stream.concat(Stream.ofNullable(NOUN_BY_VERB.get(args[0])), Stream.of(args))
                .toArray(String[]::new);
    }

    /** For a shell, which completes what is typed and not what that stands for. */
    static CommandLine addTo(CommandLine quire) {
        Map<String, CommandLine> nouns = Quire.commandLine().getSubcommands();
        NOUN_BY_VERB.forEach((verb, noun) -> Stream.ofNullable(nouns.get(noun))
                .forEach(found ->
                        quire.addSubcommand(verb, found.getSubcommands().get(verb))));
        return quire;
    }
}
