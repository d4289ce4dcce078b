package quire.cli.reference;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Model.UsageMessageSpec;
import quire.cli.Quire;

/** Makes docs/reference/commands.md from the commands' own help. What most of them repeat is given once. */
final class CommandReference {
    private static final List<String> COMMON_OPTIONS = List.of("--help", "--bootstrap", "--client-config", "--json");

    private final StringBuilder page = new StringBuilder();
    private final List<OptionSpec> common;

    private CommandReference(CommandLine root) {
        CommandLine topic = requireNonNull(root.getSubcommands().get("topic"));
        CommandLine typical = requireNonNull(topic.getSubcommands().get("list"));
        common = COMMON_OPTIONS.stream()
                .map(typical.getCommandSpec()::findOption)
                .toList();
        page.append("""
                # Commands

                This is what `--help` prints for each, without these options, which a command has if its usage names them. `ReferencePagesTest` generates it.

                ```
                %s
                ```
                """.formatted(
                        typical.getHelp().optionListExcludingGroups(common).stripTrailing()));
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
        page.append("\n%s %s\n\n```\n%s\n```\n"
                .formatted(
                        name.indexOf(' ') == name.lastIndexOf(' ') ? "##" : "###",
                        name,
                        command.getUsageMessage(CommandLine.Help.Ansi.OFF).strip()));
        command.getSubcommands().values().stream()
                .distinct()
                .filter(each -> !each.getCommandSpec().usageMessage().hidden())
                .forEach(this::add);
    }
}
