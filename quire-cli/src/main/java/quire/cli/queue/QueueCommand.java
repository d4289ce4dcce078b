package quire.cli.queue;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListGroupsOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import quire.admin.Answers;
import quire.admin.QueueReport;
import quire.cli.support.AdminVerb;

@Command(
        name = "queue",
        description = "Make and show queues, work on them, and redrive their dead letters.",
        subcommands = {
            QueueSetupCommands.Create.class,
            QueueSetupCommands.Alter.class,
            QueueCommand.ListAll.class,
            QueueCommand.Describe.class,
            QueueConsumeCommand.class,
            RedriveCommand.class
        })
public final class QueueCommand {
    @Command(
            name = "list",
            description = {
                "List share groups and SQS queues, with their messages waiting and in flight.",
                "DEAD, DROPPED and EXPIRED count all so far, even letters that have been redriven. WAITING has <= if some of those may be delayed."
            },
            footer = "%nExample:%n  quire queue list acme.")
    static final class ListAll extends AdminVerb {
        @Parameters(paramLabel = "PREFIX", arity = "0..1", description = "Only names that start with this.")
        String prefix = "";

        @Override
        protected void run(Admin admin) throws InterruptedException {
            List<String> names = Answers.await(
                            admin.listGroups(ListGroupsOptions.forShareGroups()).all())
                    .stream()
                    .map(GroupListing::groupId)
                    .filter(name -> name.startsWith(prefix))
                    .sorted()
                    .toList();
            List<QueueReport> reports = new ArrayList<>(QueueReport.fetch(admin, clients, names));
            reports.addAll(QueueReport.fetchSqs(admin, clients, prefix));
            output.print(reports, () -> QueueTables.of(reports));
        }
    }

    @Command(
            name = "describe",
            description = "Show a share group's queue in each partition, or an SQS queue, and what holds it up.",
            footer = "%nExample:%n  quire queue describe acme.workers --json")
    static final class Describe extends AdminVerb {
        @Parameters(paramLabel = "GROUP")
        String group;

        @Override
        protected void run(Admin admin) throws InterruptedException {
            QueueReport report = QueueReport.fetchAny(admin, clients, group).withLetterBacklog(admin);
            output.print(report, () -> QueueTables.describe(report));
        }
    }
}
