package quire.cli;

import java.util.Map;
import java.util.stream.Stream;

/** The verbs that may be typed without their noun. */
final class Shortcuts {
    private static final Map<String, String> NOUNS = Map.of(
            "status", "cluster",
            "health", "cluster",
            "produce", "topic",
            "consume", "topic",
            "safe-to-stop", "node",
            "decommission", "node");

    private Shortcuts() {}

    static String[] expand(String... args) {
        String noun = args.length == 0 ? null : NOUNS.get(args[0]);
        return noun == null
                ? args
                : Stream.concat(Stream.of(noun), Stream.of(args)).toArray(String[]::new);
    }
}
