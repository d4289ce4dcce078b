package quire.cli.reference;

import picocli.CommandLine;
import quire.cli.Quire;

/** Makes docs/reference/commands.md from the commands' own help. */
final class CommandReference {
    private CommandReference() {}

    static String markdown() {
        var page = new StringBuilder(
                "# Commands\n\nThis is what `--help` prints for each. `ReferencePagesTest` generates it.\n");
        add(Quire.commandLine(), page);
        return page.toString();
    }

    private static void add(CommandLine command, StringBuilder page) {
        String name = command.getCommandSpec().qualifiedName();
        page.append("\n%s %s\n\n```\n%s\n```\n"
                .formatted(
                        name.indexOf(' ') == name.lastIndexOf(' ') ? "##" : "###",
                        name,
                        command.getUsageMessage(CommandLine.Help.Ansi.OFF)
                                .strip()
                                .replaceAll("(?m) +$", "")));
        command.getSubcommands().values().stream()
                .distinct()
                .filter(each -> !each.getCommandSpec().usageMessage().hidden())
                .forEach(each -> add(each, page));
    }
}
