package quire.cli.operate;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quire.cli.support.ClusterApi;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.cli.support.Table;
import quire.feature.tiering.status.TierStatus;
import quire.http.ApiException;
import quire.http.client.ApiClient;
import quire.http.report.ClusterReport;
import quire.http.report.VerifyReport;

@Command(name = "tier", description = "Check on the bucket that keeps old messages and backups.")
public final class TierCommand {
    private record Status(List<TierStatus> nodes, List<String> problems) {}

    @Command(
            description =
                    "Show what is in the bucket, what waits for it, and how long the disks would last without it. Exits with 1 if anything is wrong.",
            footer = "%nExample:%n  quire tier status --json")
    int status(@Mixin ClusterApi api, @Mixin Output output) {
        var status = new Status(new ArrayList<>(), new ArrayList<>());
        for (ClusterReport.Node node : api.cluster().nodes()) {
            try {
                if (node.report() == null) {
                    throw new IOException("it isn't running, or can't be reached");
                }
                TierStatus own = api.of(node.id(), node.address()).tierStatus();
                status.nodes().add(own);
                own.warnings().forEach(warning -> status.problems().add("node " + node.id() + " " + warning));
            } catch (IOException e) {
                status.problems().add("node " + node.id() + " doesn't answer: " + e.getMessage());
            } catch (ApiException e) {
                status.problems().add(e.reason());
            }
        }
        output.print(status, () -> describe(status));
        return status.problems().isEmpty() ? 0 : CommandFailure.FAILED;
    }

    private static String describe(Status status) {
        var lines = new StringJoiner("\n");
        if (!status.nodes().isEmpty()) {
            var table =
                    new Table("NODE", "BUCKET", "STORED", "RETAINED", "WAITING", "OLDEST", "BACKUP-LAG", "DISK-HOURS");
            status.nodes()
                    .forEach(node -> table.row(
                            node.node(),
                            condition(node),
                            Table.bytes(node.storedBytes()),
                            Table.bytes(node.liveBytes()),
                            Table.bytes(node.waitingBytes()),
                            node.waitedMillis() / 1000 + "s",
                            node.backupLagMillis() / 1000 + "s",
                            node.diskSecondsLeft() instanceof Long seconds
                                    ? String.format(Locale.ROOT, "%.1f", seconds / 3600.0)
                                    : ""));
            lines.add(table.toString());
            status.nodes().stream()
                    .flatMap(node -> Stream.ofNullable(node.restoredFrom()).flatMap(List::stream))
                    .distinct()
                    .forEach(prefix -> lines.add(
                            "Restored messages are read under the prefix '%s'. Copy it along with the cluster's own."
                                    .formatted(prefix)));
        }
        status.problems().forEach(lines::add);
        return lines.toString();
    }

    private static String condition(TierStatus node) {
        if (!node.trouble().isEmpty()) {
            return "failing";
        }
        return node.isBehind() ? "behind" : node.warnings().isEmpty() ? "ok" : "warning";
    }

    @Command(
            description =
                    "Read back every retained message that is in the bucket, and the latest backups. Exits with 1 if any is missing or damaged.",
            footer = "%nExamples:%n  quire tier verify%n  quire tier verify --quick --journal 12")
    int verify(
            @Option(
                            names = "--quick",
                            description = "Read only the last block of each partition's stretch in an object.")
                    boolean isQuick,
            @Option(names = "--journal", paramLabel = "N", split = ",", description = "Default: all.") @Nullable
                    List<Integer> ids,
            @Mixin ClusterApi api,
            @Mixin Output output) {
        ClusterReport cluster = api.currentCluster();
        var _ = api.call(ApiClient::tierStatus);
        List<ClusterReport.Journal> journals = cluster.journals().stream()
                .filter(journal -> ids == null || ids.contains(journal.id()))
                .toList();
        if (ids != null && journals.size() < Set.copyOf(ids).size()) {
            throw new CommandFailure("there is no such journal; see `quire journal list`");
        }
        VerifyReport all = journals.stream()
                .gather(Gatherers.mapConcurrent(
                        cluster.nodes().size(), journal -> verify(journal, cluster, api, isQuick)))
                .reduce(new VerifyReport(0, 0, List.of(), null, List.of()), TierCommand::sum);
        int faults = all.unreadable().size() + all.lostBackups().size();
        output.print(all, () -> {
            var lines = new StringJoiner("\n");
            all.unreadable()
                    .forEach(lost -> lines.add("%s-%d: offsets %d to %d can't be read: %s"
                            .formatted(
                                    lost.topic(),
                                    lost.partition(),
                                    lost.firstOffset(),
                                    lost.lastOffset(),
                                    lost.why())));
            all.lostBackups().forEach(lines::add);
            return lines.add("Checked %d extents with %s of messages: %s."
                    .formatted(
                            all.extents(),
                            Table.bytes(all.bytes()),
                            faults == 0 ? "all are sound" : faults + " missing or damaged"));
        });
        return faults == 0 ? 0 : CommandFailure.FAILED;
    }

    private static VerifyReport verify(
            ClusterReport.Journal journal, ClusterReport cluster, ClusterApi api, boolean isQuick) {
        if (!(journal.leader() instanceof Integer leader)) {
            throw new CommandFailure("journal " + journal.id() + " has no leader; see `quire status`");
        }
        ApiClient node = api.of(leader, ClusterApi.node(leader, cluster).address());
        var soFar = new VerifyReport(0, 0, List.of(), "", List.of());
        while (soFar.next() instanceof String from) {
            try {
                soFar = sum(soFar, node.verifyTier(journal.id(), from, isQuick));
            } catch (IOException | ApiException e) {
                throw new CommandFailure("can't check journal " + journal.id() + ": " + e.getMessage());
            }
        }
        return soFar;
    }

    private static VerifyReport sum(VerifyReport first, VerifyReport second) {
        return new VerifyReport(
                first.extents() + second.extents(),
                first.bytes() + second.bytes(),
                Stream.concat(first.unreadable().stream(), second.unreadable().stream())
                        .toList(),
                second.next(),
                Stream.concat(first.lostBackups().stream(), second.lostBackups().stream())
                        .toList());
    }

    @Command(
            name = "resume-deletion",
            description =
                    "Let dead objects and old backups be deleted again, after an accepted loss has stopped that. What looks dead may be the only copy of what was lost.",
            footer = "%nExample:%n  quire tier resume-deletion")
    void resumeDeletion(@Mixin ClusterApi api, @Mixin Output output) {
        api.call(node -> {
            node.resumeDeletions();
            return node;
        });
        output.print(Map.of("resumed", true), () -> "Dead objects are deleted from the bucket again.");
    }

    @Command(
            name = "take-over",
            description =
                    "After a restore, delete the old cluster's backups, and from now on its expired and deleted messages too. That cluster can then never run or be restored again. It first waits 90 s for any of its nodes to answer.",
            footer = "%nExample:%n  quire tier take-over")
    void takeOver(
            @Option(
                            names = "--stopped",
                            description =
                                    "Vouch that the old cluster has stopped. It is needed only if that ran 0.2.0, whose nodes can't be asked.")
                    boolean isStopped,
            @Mixin ClusterApi api,
            @Mixin Output output) {
        boolean isDone = false;
        while (!isDone) {
            isDone = api.call(node -> node.takeOverPrefixes(isStopped));
        }
        output.print(
                Map.of("takenOver", true),
                () -> "The old backups are deleted. The old messages go as they expire or are deleted.");
    }
}
