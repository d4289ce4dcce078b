package quire.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class HelpTest {
    private static Stream<CommandLine> verbsUnder(CommandLine command) {
        return command.getSubcommands().isEmpty()
                ? Stream.of(command)
                : command.getSubcommands().values().stream()
                        .filter(each -> !each.getCommandSpec().usageMessage().hidden())
                        .flatMap(HelpTest::verbsUnder);
    }

    @Test
    void everyCommandShowsAnExampleOfItself() {
        assertThat(verbsUnder(Quire.commandLine()))
                .allSatisfy(verb -> assertThat(String.join(
                                "\n", verb.getCommandSpec().usageMessage().footer()))
                        .contains("Example", verb.getCommandSpec().qualifiedName()));
    }

    @Test
    void everyCommandWithAResultCanPrintItAsJson() {
        assertThat(verbsUnder(Quire.commandLine())
                        .filter(verb -> verb.getCommandSpec().findOption("--json") == null)
                        .map(CommandLine::getCommandName))
                // A server, and two commands that print another program's file.
                .containsExactly("run", "config", "completion");
    }

    @Test
    void aSecondDataFolderIsRefusedInPlainWords() {
        var said = new StringWriter();

        int code = Quire.commandLine()
                .setErr(new PrintWriter(said))
                .execute("node --id 1 --data a --data=b --host h --port 1 --controllers c".split(" "));

        assertThat(code).isEqualTo(2);
        assertThat(said.toString()).startsWith("quire: --data is given twice, but a node has one folder");
    }

    @Test
    void anArgumentThatTheLocaleHasGarbledIsRefused() {
        var said = new StringWriter();

        int code = Quire.commandLine()
                .setErr(new PrintWriter(said))
                .execute("queue", "consume", "jobs", "--exec", "cat \uFFFD\uFFFD.txt", "--ack", "accept");

        assertThat(code).isEqualTo(2);
        assertThat(said.toString()).contains("LC_ALL=C.UTF-8");
    }

    @Test
    void helpMayComeFirst() {
        assertThat(Shortcuts.expand("help", "status")).containsExactly("cluster", "status", "--help");
    }

    @Test
    void aVerbWithoutItsNounIsTheSameCommand() {
        assertThat(Stream.of("status", "health", "produce a", "consume a", "safe-to-stop 7", "decommission 7"))
                .allSatisfy(typed -> assertThat(Quire.commandLine()
                                .parseArgs(Shortcuts.expand(typed.split(" ")))
                                .asCommandLineList())
                        .extracting(CommandLine::getCommandName)
                        .hasSize(3)
                        .endsWith(typed.split(" ")[0]));
    }
}
