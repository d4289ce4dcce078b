package quire.cli.group;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.admin.GroupSeek;
import quire.cli.support.AdminVerb;
import quire.cli.support.Table;

@Command(name = "seek", description = "Move the committed offsets of a group that has no members.", footer = """

        Examples:
          quire group seek acme.billing --to start
          quire group seek acme.billing --to 2027-01-04T09:00:00Z --topic acme.orders --dry-run
          quire group seek acme.billing --to 1500 --topic acme.orders --partition 3""")
final class GroupSeekCommand extends AdminVerb {
    @Parameters(paramLabel = "GROUP")
    String group;

    @Option(
            names = "--to",
            required = true,
            paramLabel = "PLACE",
            description = "start, end, a time, or an offset, which is kept within what each partition holds.")
    String place;

    @Option(names = "--topic", paramLabel = "TOPIC", description = "Default: those in which the group has committed.")
    List<String> topics = new ArrayList<>();

    @Option(names = "--partition", paramLabel = "N", description = "Default: all.")
    List<Integer> onlyPartitions = new ArrayList<>();

    @Option(
            names = "--back-only",
            description =
                    "Skip nothing: leave a partition that is behind PLACE, and begin one with no commit at its start.")
    boolean backOnly;

    @Option(names = "--dry-run", description = "Show the moves without making them.")
    boolean dryRun;

    @Override
    protected void run(Admin admin) throws InterruptedException {
        List<GroupSeek.Move> moves =
                new GroupSeek(group, place, topics, onlyPartitions, backOnly, dryRun).run(admin, clients);
        var table = new Table("TOPIC", "PARTITION", "FROM", "TO");
        moves.forEach(move -> table.row(move.topic(), move.partition(), Objects.toString(move.from(), ""), move.to()));
        output.print(moves, () -> table + (dryRun ? "\nNothing was changed." : ""));
    }
}
