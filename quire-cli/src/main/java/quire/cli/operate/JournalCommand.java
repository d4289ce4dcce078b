package quire.cli.operate;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.broker.BrokerStatus.Damage;
import quire.broker.BrokerStatus.ReplicaStatus;
import quire.cli.recovery.GivenUpCommand;
import quire.cli.recovery.JournalFilesCommands;
import quire.cli.recovery.LossPreview;
import quire.cli.recovery.LossSurvey;
import quire.cli.support.ClusterApi;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.cli.support.Table;
import quire.http.client.ApiClient;
import quire.http.report.ClusterReport;
import quire.http.report.ClusterReport.Journal;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.JournalRow;

@Command(
        name = "journal",
        description = "Inspect the replicated journals that partitions share.",
        subcommands = {
            JournalCommand.ListAll.class,
            JournalCommand.Describe.class,
            JournalCommand.AcceptLoss.class,
            JournalFilesCommands.Dump.class,
            JournalFilesCommands.Verify.class,
            GivenUpCommand.class
        })
public final class JournalCommand {
    @Command(
            name = "list",
            description = "List journals, with how fast each is written to and how much it retains.",
            footer = "%nExample:%n  quire journal list --node 7 --unhealthy")
    static final class ListAll implements Runnable {
        @Option(names = "--node", paramLabel = "NODE", description = "Only those with a replica on this node.")
        @Nullable
        Integer node;

        @Option(names = "--unhealthy", description = "Only those that wait, or lack a copy.")
        boolean unhealthy;

        @Mixin
        ClusterApi api;

        @Mixin
        Output output;

        @Override
        public void run() {
            ClusterReport cluster = api.cluster();
            if (node != null && cluster.node(node).isEmpty()) {
                ClusterApi.requireCurrent(cluster);
                throw ClusterApi.noSuchNode(node);
            }
            List<Journal> journals = cluster.journals().stream()
                    .filter(journal -> node == null || journal.replicas().contains(node))
                    .filter(journal -> !unhealthy || journal.health() != ClusterReport.Health.HEALTHY)
                    .toList();
            output.print(journals, () -> table(journals));
            ClusterApi.requireCurrent(cluster);
        }
    }

    @Command(
            name = "describe",
            description = "Show how far each of a journal's replicas has got.",
            footer = "%nExample:%n  quire journal describe 12")
    static final class Describe implements Runnable {
        @Parameters(paramLabel = "JOURNAL")
        int id;

        @Mixin
        ClusterApi api;

        @Mixin
        Output output;

        @Override
        public void run() {
            ClusterReport cluster = api.cluster();
            Details details = Details.of(id, cluster);
            output.print(details, details::forPeople);
            ClusterApi.requireCurrent(cluster);
        }
    }

    @Command(
            name = "accept-loss",
            description = "Let journals that wait for lost data go on with the longest log within reach.",
            footer = "%nExample:%n  quire journal accept-loss 12 31 --yes")
    static final class AcceptLoss implements Runnable {
        @Parameters(paramLabel = "JOURNAL", arity = "0..*")
        List<Integer> named = new ArrayList<>();

        @Option(names = "--all", description = "Every journal with no leader, or only a damaged copy.")
        boolean all;

        @Option(
                names = "--moved",
                description =
                        "No journal, but the moved partitions that are stuck because one has gone back unnoticed.")
        boolean moved;

        @Option(names = "--yes", description = "Do it. Without this, only shows what is at stake.")
        boolean confirmed;

        @Mixin
        ClusterApi api;

        @Mixin
        Output output;

        @Override
        public void run() {
            if (moved ? all || !named.isEmpty() : all != named.isEmpty()) {
                throw new CommandFailure(CommandFailure.MISUSED, "name journals, or else give --all or --moved");
            }
            if (moved) {
                System.err.println(partitionsAtStake(List.of(), api.cluster()) + "\n");
                warnOfPiecesAndConfirm();
                api.acceptJournalLoss(AdminCommand.AcceptLoss.OF_PIECES);
                output.print(
                        Map.of("journals", List.of(), "lossAccepted", true), () -> "Moved partitions may now go on.");
                return;
            }
            ClusterReport cluster = api.currentCluster();
            if (!all && named.stream().allMatch(id -> hasCopiesButAllDamaged(Details.of(id, cluster)))) {
                giveUpArchives(cluster);
                return;
            }
            List<Journal> journals = chosen(cluster);
            System.err.println(table(journals) + "\n");
            journals.forEach(journal -> System.err.println(LossPreview.of(Details.of(journal.id(), cluster)) + "\n"));
            System.err.println(partitionsAtStake(journals, cluster) + "\n");
            System.err.printf(
                    """
                    WARNING: acknowledged messages in %d partitions may be lost for good, and their offsets jump far ahead at the
                    next write. Start the missing nodes instead, with an empty disk if theirs is lost: a journal then goes on by
                    itself, and loses nothing, if a replica that was in sync still has its disk.

                    Transactions can be torn: one that had committed may lose some of its messages or offsets. Producers whose
                    transactional ids these journals coordinate must be started again.

                    Queues can deliver finished messages again, and hidden ones early, even from before their partition moved here.
                    """, journals.stream().mapToInt(Journal::partitions).sum());
            warnOfPiecesAndConfirm();
            List<Integer> ids = journals.stream().map(Journal::id).toList();
            ids.forEach(api::acceptJournalLoss);
            output.print(Map.of("journals", ids, "lossAccepted", true), () -> "Journals " + ids + " may now go on.");
        }

        private static boolean hasCopiesButAllDamaged(Details details) {
            return !lacksCopies(details.journal()) && isAllDamaged(details, Damage.UNMENDED::equals);
        }

        private static boolean isAllDamaged(Details details, Predicate<Damage> counts) {
            return details.replicas().stream()
                    .filter(replica -> details.journal().inSync().contains(replica.node()))
                    .allMatch(replica ->
                            replica.status() instanceof ReplicaStatus status && counts.test(status.damage()));
        }

        private void giveUpArchives(ClusterReport cluster) {
            System.err.println("""
                    Every copy in sync has damage that none can mend. Where that is in a partition's archive of forgotten producers,
                    the archive would be given up from its start to just past the damage. No message is given up.

                    WARNING: a batch of theirs that may be stored already then fails, and some producers must be restarted. If a
                    replica is away, start it instead: it may have an intact copy.""");
            requireConfirmation();
            for (int id : named) {
                int leader = requireNonNull(Details.of(id, cluster).journal().leader());
                try {
                    api.of(leader, ClusterApi.node(leader, cluster).address()).giveUpArchives(id);
                } catch (IOException e) {
                    throw new CommandFailure(
                            CommandFailure.UNREACHABLE, "lost touch with node " + leader + ": " + e.getMessage());
                }
            }
            output.print(
                    Map.of("journals", named, "lossAccepted", true),
                    () -> "Journals " + named + " may now give up their damaged archives.");
        }

        private String partitionsAtStake(List<Journal> journals, ClusterReport cluster) {
            return LossPreview.ofPartitions(
                    journals.stream()
                            .map(journal -> Details.of(journal.id(), cluster))
                            .toList(),
                    api.call(ApiClient::catalog),
                    LossSurvey.take(api, LossSurvey.answering(cluster)));
        }

        private void warnOfPiecesAndConfirm() {
            System.err.println("""
                    WARNING: a partition that has moved keeps older messages in the journals that it has left. If any of those are
                    lost, its consumers then pass over their offsets. `quire topic describe` shows where each partition's pieces lie.
                    If only lost metadata knew a journal, any partition may have moved there, and a compacted one may lose all its keys.""");
            requireConfirmation();
        }

        private void requireConfirmation() {
            if (!confirmed) {
                throw new CommandFailure("nothing was done; add --yes to accept the loss");
            }
        }

        private List<Journal> chosen(ClusterReport cluster) {
            List<Journal> journals = all
                    ? cluster.journals().stream()
                            .filter(journal -> journal.leader() == null
                                    || (lacksCopies(journal)
                                            && isAllDamaged(
                                                    Details.of(journal.id(), cluster),
                                                    damage -> damage != Damage.NONE)))
                            .toList()
                    : named.stream()
                            .map(id -> Details.of(id, cluster).journal())
                            .toList();
            if (journals.isEmpty() || !journals.stream().allMatch(AcceptLoss::lacksCopies)) {
                throw new CommandFailure(
                        "only a journal with fewer than two copies in sync, or with damage in all of them, has a loss to accept; see `quire journal list`");
            }
            return journals;
        }

        private static boolean lacksCopies(Journal journal) {
            return journal.leader() == null || journal.inSync().size() < JournalRow.MIN_COPIES;
        }
    }

    /** @param status null if the node didn't answer, or has no copy yet */
    public record Replica(int node, @Nullable ReplicaStatus status) {}

    public record Details(Journal journal, List<Replica> replicas) {
        static Details of(int id, ClusterReport cluster) {
            Journal journal = cluster.journals().stream()
                    .filter(each -> each.id() == id)
                    .findFirst()
                    .orElseThrow(() -> {
                        ClusterApi.requireCurrent(cluster);
                        return new CommandFailure("there is no journal " + id + "; see `quire journal list`");
                    });
            List<Replica> replicas = journal.replicas().stream()
                    .map(node -> new Replica(
                            node,
                            cluster.node(node)
                                    .map(ClusterReport.Node::report)
                                    .flatMap(report -> report.replica(id))
                                    .orElse(null)))
                    .toList();
            return new Details(journal, replicas);
        }

        String forPeople() {
            var table = new Table("NODE", "ROLE", "EPOCH", "COMMITTED", "END", "PRODUCERS");
            for (Replica replica : replicas) {
                ReplicaStatus status = replica.status();
                if (status == null) {
                    table.row(replica.node(), "absent", "", "", "", "");
                } else {
                    table.row(
                            replica.node(),
                            Table.word(status.role()),
                            status.epoch(),
                            status.committedEnd(),
                            status.end(),
                            status.producers());
                }
            }
            return table(List.of(journal)) + "\n\n" + table;
        }
    }

    private static Table table(List<Journal> journals) {
        var table = new Table(
                "JOURNAL",
                "HEALTH",
                "EPOCH",
                "LEADER",
                "REPLICAS",
                "IN-SYNC",
                "PARTITIONS",
                "KIND",
                "RATE",
                "SIZE",
                "NOTE");
        for (Journal journal : journals) {
            boolean moving = journal.waitingFor().isEmpty() && journal.leaving() != null;
            table.row(
                    journal.id(),
                    Table.word(journal.health()),
                    journal.epoch(),
                    Objects.toString(journal.leader(), "none"),
                    journal.replicas(),
                    journal.inSync(),
                    journal.partitions(),
                    Table.word(journal.kind()),
                    journal.bytesPerSecond() instanceof Long rate ? Table.bytes(rate) + "/s" : "",
                    journal.retainedBytes() instanceof Long size ? Table.bytes(size) : "",
                    moving ? "moving off node " + journal.leaving() : journal.waitingFor());
        }
        return table;
    }
}
