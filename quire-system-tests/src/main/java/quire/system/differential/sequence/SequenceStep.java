package quire.system.differential.sequence;

import java.util.List;
import java.util.stream.Collectors;

/** One line of a sequence. */
public sealed interface SequenceStep permits RequestStep, RestartStep {
    /** Reads what {@link #print} wrote. Empty lines, and those that start with #, are left out. */
    static List<SequenceStep> parse(String text) {
        return text.lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                .<SequenceStep>map(
                        line -> line.startsWith(RestartStep.WORD) ? RestartStep.parse(line) : RequestStep.parse(line))
                .toList();
    }

    static String print(List<SequenceStep> steps) {
        return steps.stream().map(step -> step + "\n").collect(Collectors.joining());
    }
}
