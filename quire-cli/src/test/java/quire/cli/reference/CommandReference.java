package quire.cli.reference;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Model.UsageMessageSpec;
import quire.cli.Quire;

/** Makes docs/reference/commands.md from the commands' own help. What most of them repeat is given once. */
final class CommandReference {
    private static final List<String> COMMON_OPTIONS =
            List.of("--bootstrap", "--client-config", "--client", "--json", "--wait", "--timeout", "--help");
    private static final Pattern CONNECTION = Pattern.compile("\\[-b=HOST:PORT,\\.\\.\\.] \\[--client-config=FILE]");
    private static final Pattern UNDESCRIBED_PARAMETER = Pattern.compile("(?m)^ +\\[?[A-Z.]+]? *\\n");

    private final StringBuilder page = new StringBuilder();
    private final List<OptionSpec> common;

    private CommandReference(CommandLine root) {
        CommandLine typical = subcommand(root, "topic", "list");
        CommandLine waiting = subcommand(root, "cluster", "health");
        common = COMMON_OPTIONS.stream()
                .map(name -> Stream.of(typical, waiting)
                        .map(command -> command.getCommandSpec().findOption(name))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElseThrow())
                .toList();
        page.append("""
                # Commands

                This is what `--help` prints for each. These options are explained once, and `[CONNECTION]` stands for the first two. `ReferencePagesTest` generates this page.

                ```
                %s
                ```
                """.formatted(
                        typical.getHelp().optionListExcludingGroups(common).stripTrailing()));
    }

    private static CommandLine subcommand(CommandLine root, String noun, String verb) {
        return requireNonNull(
                requireNonNull(root.getSubcommands().get(noun)).getSubcommands().get(verb));
    }

    static String markdown() {
        CommandLine root = Quire.commandLine();
        var reference = new CommandReference(root);
        reference.add(root);
        return reference.page.toString().replaceAll("(?m) +$", "");
    }

    private boolean isCommon(OptionSpec option) {
        return common.stream()
                .anyMatch(each -> each.longestName().equals(option.longestName())
                        && List.of(each.description()).equals(List.of(option.description())));
    }

    /** On one line, and without the option that every command has. */
    private static String synopsis(CommandLine.Help help) {
        String line = help.synopsis(0).strip().replaceAll("\\s+", " ").replace(" [-h]", "");
        return CONNECTION.matcher(line).replaceAll("[CONNECTION]") + "\n";
    }

    private void add(CommandLine command) {
        String name = command.getCommandSpec().qualifiedName();
        var sections = command.getHelpSectionMap();
        List<OptionSpec> own = command.getCommandSpec().options().stream()
                .filter(not(this::isCommon))
                .filter(option -> !option.hidden() && option.group() == null)
                .toList();
        sections.put(
                UsageMessageSpec.SECTION_KEY_OPTION_LIST,
                help -> help.optionListExcludingGroups(own) + help.optionListGroupSections());
        if (command.getParent() != null) {
            // Each of them follows under its own heading.
            sections.remove(UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING);
            sections.remove(UsageMessageSpec.SECTION_KEY_COMMAND_LIST);
        }
        sections.put(UsageMessageSpec.SECTION_KEY_SYNOPSIS_HEADING, _ -> "");
        if (command.getCommandSpec().usageMessage().customSynopsis().length == 0) {
            sections.put(UsageMessageSpec.SECTION_KEY_SYNOPSIS, CommandReference::synopsis);
        }
        sections.put(
                UsageMessageSpec.SECTION_KEY_PARAMETER_LIST,
                help -> UNDESCRIBED_PARAMETER.matcher(help.parameterList()).replaceAll(""));
        page.append("\n%s %s\n\n".formatted(name.indexOf(' ') == name.lastIndexOf(' ') ? "##" : "###", name));
        if (command.getParent() != null
                && own.isEmpty()
                && !command.getSubcommands().isEmpty()) {
            page.append(String.join(" ", command.getCommandSpec().usageMessage().description()))
                    .append('\n');
        } else {
            page.append("```\n%s\n```\n"
                    .formatted(
                            command.getUsageMessage(CommandLine.Help.Ansi.OFF).strip()));
        }
        command.getSubcommands().values().stream()
                .distinct()
                .filter(each -> !each.getCommandSpec().usageMessage().hidden())
                .forEach(this::add);
    }
}
