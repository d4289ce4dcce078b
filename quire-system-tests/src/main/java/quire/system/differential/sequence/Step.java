package quire.system.differential.sequence;

import java.util.List;
import java.util.stream.Collectors;

/** One line of a sequence. */
public sealed interface Step permits Request, Restart {
    /** Reads what {@link #print} wrote. Empty lines, and those that start with #, are left out. */
    static List<Step> parse(String text) {
        return text.lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                .<Step>map(line -> line.startsWith(Restart.WORD) ? Restart.parse(line) : Request.parse(line))
                .toList();
    }

    static String print(List<Step> steps) {
        return steps.stream().map(step -> step + "\n").collect(Collectors.joining());
    }
}
