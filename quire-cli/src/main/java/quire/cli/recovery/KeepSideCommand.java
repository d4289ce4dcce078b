package quire.cli.recovery;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.cli.support.ClusterApi;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.controller.recovery.Fork;
import quire.http.client.ApiClient;
import quire.http.report.ClusterReport;
import quire.http.report.ForkReport;

@Command(
        name = "keep-side",
        description = "After lost metadata, say which of a partition's histories goes on. The others are set aside.",
        footer =
                "%nExamples:%n  quire controller keep-side%n  quire controller keep-side 1 --partition acme.orders-0 --yes")
public final class KeepSideCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "SIDE",
            arity = "0..1",
            description =
                    "Its number. Side 1 is the nearest to the controllers' metadata. Without it, lists the sides.")
    @Nullable
    Integer side;

    @Option(names = "--partition", paramLabel = "TOPIC-INDEX", description = "Only this one.")
    @Nullable
    String partition;

    @Option(names = "--all", description = "Every partition that has forked.")
    boolean all;

    @Option(names = "--yes", description = "Do it. Without this, only shows what is at stake.")
    boolean confirmed;

    @Mixin
    ClusterApi api;

    @Mixin
    Output output;

    @Override
    public Integer call() throws IOException {
        if (side == null ? confirmed : all == (partition != null)) {
            throw new CommandFailure(CommandFailure.MISUSED, "give a side, and either --partition or --all");
        }
        ClusterReport cluster = api.currentCluster();
        ApiClient controller = activeController(cluster);
        ForkReport report = controller.forks();
        LossSurvey survey = LossSurvey.take(api, report.forks().isEmpty() ? Map.of() : LossSurvey.answering(cluster));
        if (side == null) {
            list(partition == null ? report.forks() : report.named(partition), survey);
        } else {
            keep(side, report, controller, survey);
        }
        return 0;
    }

    private ApiClient activeController(ClusterReport cluster) {
        if (!(cluster.controller() instanceof Integer id)) {
            throw new CommandFailure(CommandFailure.UNREACHABLE, "there is no active controller; see `quire status`");
        }
        return api.of(id, ClusterApi.node(id, cluster).address());
    }

    private void list(List<Fork> forks, LossSurvey survey) {
        output.print(
                forks,
                () -> forks.isEmpty()
                        ? "No partition waits for a side to be kept."
                        : forks.stream()
                                .map(fork -> fork.partition() + ":\n  " + fork.describeSides("\n  ")
                                        + leftInTheBucket(fork, fork.sides(), survey))
                                .collect(Collectors.joining("\n")));
    }

    /** A line for each stretch that these sides would give up, and that no node can set aside. */
    static String leftInTheBucket(Fork fork, List<Fork.Side> sides, LossSurvey survey) {
        List<LossSurvey.Copy> givenUp = survey.copiesOf(fork.partitionId()).stream()
                .filter(copy -> sides.stream()
                        .flatMap(side -> side.givesUp().stream())
                        .anyMatch(piece -> piece.journal() == copy.piece().journal()
                                && piece.startOffset() < copy.piece().endOffset()
                                && copy.piece().startOffset() < piece.endOffset()))
                .toList();
        return LossSurvey.leftInTheBucketBy(givenUp).stream()
                .map(clause -> "\n  But " + clause + ".")
                .collect(Collectors.joining());
    }

    private void keep(int number, ForkReport report, ApiClient controller, LossSurvey survey) throws IOException {
        List<Fork> forks = report.named(partition);
        Map<Long, Fork.Side> sides = report.sides(number, partition);
        for (Fork fork : forks) {
            Fork.Side kept = requireNonNull(sides.get(fork.partitionId()));
            System.err.printf(
                    "%s: side %d %s.%s%n",
                    fork.partition(), number, kept.describe(), leftInTheBucket(fork, List.of(kept), survey));
        }
        System.err.println("""

                WARNING: consumers never get the messages that are set aside, though they were acknowledged. Those stay only in given-up
                files, or in the bucket if they have left the disks. In a compacted topic they may be the last values of keys that are
                much older than the fork.
                """ + LossSurvey.READ_THE_BUCKET_FIRST);
        if (!confirmed) {
            throw new CommandFailure("nothing was done; add --yes to keep that side");
        }
        controller.keepSide(number, partition, report.digest());
        output.print(
                Map.of("partitions", forks.stream().map(Fork::partition).toList(), "side", number),
                () ->
                        "The other sides are being set aside. Check `quire status`: if the controller changes meanwhile, it asks again.");
    }
}
