package quire.cli.operate;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quire.cli.recovery.KeepSideCommand;
import quire.cli.recovery.MetadataLossPreview;
import quire.cli.recovery.MetadataLossPreview.Preview;
import quire.cli.support.ClusterApi;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.cli.support.Poll;
import quire.cli.support.Table;
import quire.controller.commit.Quorum;
import quire.http.ApiException;
import quire.http.report.ClusterReport;
import quire.quorum.QuorumStatus;

@Command(
        name = "controller",
        description = "Inspect or change the controllers.",
        subcommands = {
            ControllerCommand.ListAll.class,
            SetControllersCommand.class,
            ControllerCommand.AcceptLoss.class,
            KeepSideCommand.class
        })
public final class ControllerCommand {
    /** @param status null if it didn't answer */
    public record Voter(int node, String address, @Nullable QuorumStatus status) {
        boolean needsOperator() {
            return status != null && status.needsOperator();
        }

        public static List<Voter> of(ClusterReport cluster) {
            return cluster.nodes().stream()
                    .filter(ClusterReport.Node::controller)
                    .map(node -> new Voter(
                            node.id(),
                            node.address(),
                            node.report() == null ? null : node.report().quorum()))
                    .toList();
        }
    }

    @Command(
            name = "list",
            description = "Show each controller's log, and why any may not vote.",
            footer = "%nExample:%n  quire controller list --json")
    static final class ListAll implements Runnable {
        @Mixin
        ClusterApi api;

        @Mixin
        Output output;

        @Override
        public void run() {
            List<Voter> voters = Voter.of(api.cluster());
            output.print(voters, () -> table(voters));
        }
    }

    @Command(
            name = "accept-loss",
            description =
                    "Go on with the metadata that the running controllers have, though more was committed. A majority must be running.",
            footer = "%nExample:%n  quire controller accept-loss --yes")
    static final class AcceptLoss implements Callable<Integer> {
        private static final Duration VERDICT_TIMEOUT = Duration.ofSeconds(30);

        @Option(names = "--yes", description = "Do it. Without this, only shows what is at stake.")
        boolean confirmed;

        @Option(
                names = "--cluster-id",
                paramLabel = "ID",
                description =
                        "If every controller's disk is empty: take over this cluster, whose nodes call them, instead of founding a new one.")
        long takeOver;

        @Option(
                names = "--lost-nodes",
                paramLabel = "ID",
                split = ",",
                description = "Go on without hearing what these nodes hold, as after `quire node lost`.")
        Set<Integer> lostNodes = Set.of();

        @Option(
                names = "--lost-journals",
                paramLabel = "ID",
                split = ",",
                description =
                        "Go on though these added journals have fewer than two logs. They then wait for `quire journal accept-loss`.")
        Set<Integer> lostJournals = Set.of();

        @Mixin
        ClusterApi api;

        @Mixin
        Output output;

        @Override
        public Integer call() throws IOException {
            ClusterReport cluster = Poll.forValue(
                            VERDICT_TIMEOUT, () -> Optional.of(api.cluster()).filter(AcceptLoss::isSettled))
                    .orElseThrow(() -> new CommandFailure(
                            CommandFailure.UNREACHABLE,
                            "no controller has said yet whether metadata is lost; see `quire status`, and try again"));
            List<Voter> voters = Voter.of(cluster);
            List<Voter> waiting = voters.stream()
                    .filter(voter -> voter.status() != null && !voter.status().mayVote())
                    .toList();
            requireThatItWouldHelp(voters, waiting);
            System.err.println(table(voters) + "\n");
            Preview preview = MetadataLossPreview.of(api, cluster);
            System.err.println(preview.text() + "\n");
            System.err.println("""
                    WARNING: the cluster goes back to the latest metadata among the running controllers. Of all that was done since:
                      - Topics and partitions that were added are forgotten, and THEIR MESSAGES ARE DELETED from the journals,
                        once a node has set aside in given-up files those on its disk. The others stay in the bucket until
                        `quire tier resume-deletion`. If no controller has any metadata, that is every message.
                      - Topics that were deleted come back, empty or with part of their messages, as do deleted tenants.
                      - Quotas and settings go back, and new passwords are forgotten. Revoked passwords work again, and a shorter
                        retention deletes messages, unless a node that is running now knows of the change.
                      - Journals that have already gone on without some nodes give up what only those nodes hold.
                      - A partition that has two histories waits, with all others, until you keep one of them.
                    The offsets of every partition jump far ahead at its next write, so that none is used twice.
                    No partition is served until every journal works again.
                    Nodes that run on the lost metadata stop, and must be started again. Copy the data folders first if you may
                    want anything from them.""");
            if (voters.stream().anyMatch(voter -> voter.status() == null)) {
                System.err.println("""

                    There may be a safe way: start the absent controllers, with an empty disk if theirs is lost. They then go on
                    by themselves, and lose nothing, unless most of their disks are lost.""");
            }
            requireThatNothingIsUnseen(preview);
            if (!confirmed) {
                throw new CommandFailure("nothing was done; add --yes to accept the loss");
            }
            // It passes the decision on to the others that wait. But one that is only catching up can't tell a halted
            // leader.
            Voter first =
                    waiting.stream().filter(Voter::needsOperator).findFirst().orElse(waiting.getFirst());
            api.of(first.node(), first.address()).acceptControllerLoss(takeOver);
            long lossesBefore = lossesOf(first);
            if (!Poll.until(
                    VERDICT_TIMEOUT,
                    () -> voters.stream()
                            .anyMatch(voter -> voter.status() != null && isInLaterEra(voter, lossesBefore)))) {
                throw new CommandFailure(
                        "controller " + first.node()
                                + " was told, but the controllers have not gone on; see `quire controller list`,"
                                + " start any that is absent, on an empty disk only if its own is lost, and try again if they still wait");
            }
            preview.unheardNodes().forEach(this::declareLost);
            List<Integer> told = waiting.stream().map(Voter::node).toList();
            output.print(
                    Map.of("nodes", told, "lossAccepted", true),
                    () -> "The controllers go on. Now check `quire status`, and start any node that has stopped.");
            return 0;
        }

        /** What only an absent node holds is in no preview. */
        private void requireThatNothingIsUnseen(Preview preview) {
            if (lostNodes.containsAll(preview.unheardNodes()) && lostJournals.containsAll(preview.thinJournals())) {
                return;
            }
            List<String> reasons = new ArrayList<>();
            var options = new StringJoiner(" ");
            if (!preview.unheardNodes().isEmpty()) {
                reasons.add("nodes " + preview.unheardNodes() + " haven't said what they hold");
                options.add("--lost-nodes " + commas(preview.unheardNodes()));
            }
            if (!preview.thinJournals().isEmpty()) {
                reasons.add("fewer than two nodes have shown a log of journals " + preview.thinJournals());
                options.add("--lost-journals " + commas(preview.thinJournals()));
            }
            throw new CommandFailure(
                    "nothing was done, since %s. Start every node, also any that was added lately. If they are gone for good, add %s"
                            .formatted(String.join(", and ", reasons), options));
        }

        private static String commas(Collection<Integer> ids) {
            return ids.stream().map(String::valueOf).collect(Collectors.joining(","));
        }

        /** The metadata that is kept may not list it, and then nothing waits for it. */
        private void declareLost(int node) {
            try {
                api.declareLost(node);
            } catch (ApiException | CommandFailure e) {
                System.err.println("Node " + node + " isn't marked as lost: " + e.getMessage());
            }
        }

        /**
         * The quorum's terms jump at each accepted loss, and a controller confirms a node's metadata only once the new era has begun.
         * A node that doesn't answer shows nothing: it may have run on the lost metadata and stopped, or have been stopped.
         */
        private boolean isInLaterEra(Voter asked, long lossesBefore) {
            try {
                ClusterReport cluster = api.of(asked.node(), asked.address()).cluster();
                return cluster.current()
                        && Voter.of(cluster).stream()
                                .anyMatch(voter -> voter.status() != null
                                        && voter.status().mayVote()
                                        && lossesOf(voter) > lossesBefore);
            } catch (IOException | ApiException _) {
                return false;
            }
        }

        private static long lossesOf(Voter voter) {
            return voter.status() == null ? 0 : voter.status().term() / Quorum.TERMS_PER_LOSS;
        }

        /**
         * Only the leader of the quorum knows that the metadata has gone back, and only once it has checked. So while most
         * may vote, an election, or a leader that is slow to answer, looks like no loss until a controller answers a node.
         */
        static boolean isSettled(ClusterReport cluster) {
            List<Voter> voters = Voter.of(cluster);
            List<QuorumStatus> running =
                    voters.stream().map(Voter::status).filter(Objects::nonNull).toList();
            return cluster.current()
                    || running.stream().anyMatch(QuorumStatus::needsOperator)
                    || running.stream().filter(QuorumStatus::mayVote).count() <= voters.size() / 2;
        }

        private static void requireThatItWouldHelp(List<Voter> voters, List<Voter> waiting) {
            long running =
                    voters.stream().filter(voter -> voter.status() != null).count();
            int majority = voters.size() / 2 + 1;
            if (running < majority) {
                throw new CommandFailure(
                        "only %d of %d controllers run; start %d, with empty disks only where theirs are lost"
                                .formatted(running, voters.size(), majority));
            }
            boolean hasGoneBack = waiting.stream().anyMatch(Voter::needsOperator);
            if (running - waiting.size() >= majority && !hasGoneBack) {
                throw new CommandFailure("a majority of the controllers may vote, so there is no loss to accept");
            }
            for (Voter voter : voters) {
                // Its leader may be out of reach of the node that was asked.
                if (!hasGoneBack
                        && voter.status() instanceof QuorumStatus status
                        && status.mayVote()
                        && status.hears().contains(status.leaderId())) {
                    throw new CommandFailure(
                            "controller %d follows controller %d, so there is no loss to accept; see `quire controller list`"
                                    .formatted(voter.node(), status.leaderId()));
                }
            }
        }
    }

    private static Table table(List<Voter> voters) {
        var table = new Table("NODE", "ADDRESS", "ROLE", "TERM", "COMMITTED", "END", "WAITING-FOR");
        for (Voter voter : voters) {
            QuorumStatus status = voter.status();
            if (status == null) {
                table.row(voter.node(), voter.address(), "absent", "", "", "", "");
            } else {
                table.row(
                        voter.node(),
                        voter.address(),
                        status.leaderId() == voter.node() ? "leader" : status.mayVote() ? "voter" : "waiting",
                        status.term(),
                        status.commitIndex() + 1,
                        status.logEndByVoter().getOrDefault(voter.node(), 0L),
                        status.mayVote() ? unheardBy(voter.node(), status, voters) : status.waitingFor());
            }
        }
        return table;
    }

    private static String unheardBy(int node, QuorumStatus status, List<Voter> voters) {
        List<Integer> unheard = voters.stream()
                .map(Voter::node)
                .filter(other -> other != node && !status.hears().contains(other))
                .toList();
        return unheard.isEmpty() ? "" : "to hear from controllers " + unheard;
    }
}
