package quire.cli.operate;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quire.cli.support.ClusterApi;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.cli.support.Poll;
import quire.cli.support.Table;
import quire.http.client.ApiClient;
import quire.http.report.RestoreReport;

@Command(
        name = "restore",
        description = "Fill a new, empty cluster from another cluster's backups in the same bucket.",
        footer = """

                The new cluster needs the old one's bucket.* settings, but a prefix of its own.
                It goes on reading messages from the old prefix, so keep that.

                Examples:
                  quire restore --from-prefix production
                  quire restore --from-prefix production --as-of 2027-03-01T09:30:00Z""")
public final class RestoreCommand implements Runnable {
    private static final Duration LIMIT = Duration.ofHours(1);

    @Option(
            names = "--from-prefix",
            paramLabel = "PREFIX",
            required = true,
            description = "The old cluster's bucket.prefix.")
    String prefix = "";

    @Option(
            names = "--as-of",
            paramLabel = "TIME",
            description = "Use the last backups from before this time. Default: the latest.")
    @Nullable
    Instant asOf;

    @Option(
            names = "--accept-missing",
            description =
                    "Go on even if messages from before the stated time may be missing. Without it, the command names their topics and changes nothing.")
    boolean acceptsMissing;

    @Mixin
    ClusterApi api;

    @Mixin
    Output output;

    @Override
    public void run() {
        RestoreReport report = api.call(node -> {
            node.startRestore(prefix, asOf, acceptsMissing);
            return Poll.forValue(LIMIT, () -> Optional.of(progress(node)).filter(RestoreReport::isDone))
                    .orElseThrow(() ->
                            new CommandFailure("the restore is still running; `quire status` shows when it has ended"));
        });
        String missing = report.missing().stream().map(line -> "\n  " + line).collect(Collectors.joining());
        if (!report.failure().isEmpty()) {
            throw new CommandFailure("can't restore: " + report.failure()
                    + (missing.isEmpty() || acceptsMissing ? "" : """
                    :%s
                    To take other backups, give --as-of.%s
                    To restore these backups without those messages, add --accept-missing.""".formatted(missing, earlierBackups(report))));
        }
        output.print(report, () -> """
                Restored %d tenants, and %d topics with %d partitions and %s of messages.
                %s%s
                Only compacted topics and groups were read back; `quire tier verify` reads the rest.
                Each partition's offsets jump at its next write. Keep the prefix '%s': the messages stay there.
                Nothing is erased there until you run `quire tier take-over`.""".formatted(
                        report.tenants(),
                        report.topics(),
                        report.partitions(),
                        Table.bytes(report.bytes()),
                        promise(report),
                        missing.isEmpty() ? "" : " You have accepted that these may lack some too:" + missing,
                        prefix));
    }

    private static String earlierBackups(RestoreReport report) {
        return report.completeBefore() == null
                ? ""
                : " Those from before a deletion that is listed here are `--as-of %s`."
                        .formatted(report.completeBefore());
    }

    private static String promise(RestoreReport report) {
        return report.completeBefore() == null
                ? "They lack the last messages, and topics that kept theirs no longer than bucket.local.seconds."
                : "Every message that was acknowledged before %s is there, but for topics that keep theirs no longer than twice bucket.upload.seconds."
                        .formatted(report.completeBefore());
    }

    private static RestoreReport progress(ApiClient node) {
        try {
            return node.restoreProgress();
        } catch (IOException e) {
            throw new CommandFailure(
                    CommandFailure.UNREACHABLE,
                    "lost touch with the node that runs the restore (" + e.getMessage() + "); run the command again");
        }
    }
}
