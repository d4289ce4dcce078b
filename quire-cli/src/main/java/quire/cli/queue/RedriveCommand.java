package quire.cli.queue;

import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.admin.ReadLimits;
import quire.admin.Redrive;
import quire.cli.support.AdminVerb;

@Command(
        name = "redrive",
        description = {
            "Write a share group's dead letters to the partitions that they came from.",
            "Every group that reads those topics gets them again. The consumer group GROUP-redrive remembers which have been written.",
            "A group without a dead-letter topic gets its parked messages again instead, and no other group does."
        },
        footer = "%nExample:%n  quire queue redrive acme.workers --dry-run")
final class RedriveCommand extends AdminVerb {

    @Parameters(paramLabel = "GROUP")
    String group;

    @Option(
            names = {"-n", "--count"},
            paramLabel = "N",
            description = "At most this many.")
    long most = Long.MAX_VALUE;

    @Option(names = "--dry-run", description = "Only count them.")
    boolean isDryRun;

    @Override
    protected void run(Admin admin) throws InterruptedException {
        Redrive.Result result = new Redrive(group, most, isDryRun, ReadLimits.NONE).run(admin, clients);
        output.print(result, () -> describe(result));
    }

    private String describe(Redrive.Result result) {
        if (result.deadLetterTopic().isEmpty()) {
            return "%s %d parked messages.".formatted(isDryRun ? "Would have redriven" : "Redrove", result.redriven());
        }
        String text = "%s %d messages from %s, and passed over %d that aren't from this group's queues."
                .formatted(
                        isDryRun ? "Would have redriven" : "Redrove",
                        result.redriven(),
                        result.deadLetterTopic(),
                        result.notTheGroups());
        if (result.aborted() > 0) {
            text += " It also passed over %d from aborted transactions.".formatted(result.aborted());
        }
        if (!result.awaitedTopics().isEmpty()) {
            text += " Letters from %s are kept for a later redrive, once the group has queues there."
                    .formatted(String.join(", ", result.awaitedTopics()));
        }
        if (!result.abandonedTopics().isEmpty()) {
            text += " That is too many to remember, so those from %s are passed over."
                    .formatted(String.join(", ", result.abandonedTopics()));
        }
        return text;
    }
}
