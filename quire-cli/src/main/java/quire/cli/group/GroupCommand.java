package quire.cli.group;

import static quire.admin.Answers.await;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import quire.admin.GroupDetails;
import quire.cli.support.AdminVerb;
import quire.cli.support.Table;

@Command(
        name = "group",
        description = "List, describe, rewind and delete consumer groups.",
        subcommands = {
            GroupCommand.ListAll.class,
            GroupCommand.Describe.class,
            GroupSeekCommand.class,
            GroupCommand.Delete.class
        })
public final class GroupCommand {

    @Command(name = "list", description = "List consumer groups.", footer = "%nExample:%n  quire group list acme.")
    static final class ListAll extends AdminVerb {
        @Parameters(paramLabel = "PREFIX", arity = "0..1", description = "Only names that start with this.")
        String prefix = "";

        record Listed(String group, String protocol, String state) {
            static Listed of(GroupListing listing) {
                return new Listed(
                        listing.groupId(),
                        listing.type().map(Table::word).orElse(""),
                        listing.groupState().map(Table::word).orElse(""));
            }
        }

        @Override
        protected void run(Admin admin) throws InterruptedException {
            List<Listed> groups = await(admin.listGroups().all()).stream()
                    .filter(listing -> listing.groupId().startsWith(prefix))
                    .map(Listed::of)
                    .sorted(Comparator.comparing(Listed::group))
                    .toList();
            var table = new Table("GROUP", "PROTOCOL", "STATE");
            groups.forEach(each -> table.row(each.group(), each.protocol(), each.state()));
            output.print(groups, () -> table);
        }
    }

    @Command(
            name = "describe",
            description = "Show a group's members, and its committed offset and lag in each partition.",
            footer = "%nExample:%n  quire group describe acme.billing --json")
    static final class Describe extends AdminVerb {
        @Parameters(paramLabel = "GROUP")
        String group;

        @Override
        protected void run(Admin admin) throws InterruptedException {
            GroupDetails details = GroupDetails.fetch(admin, clients, group);
            output.print(details, () -> forPeople(details));
        }

        private static String forPeople(GroupDetails details) {
            var offsets = new Table("TOPIC", "PARTITION", "COMMITTED", "END", "LAG", "MEMBER");
            for (GroupDetails.Partition each : details.partitions()) {
                offsets.row(
                        each.topic(),
                        each.partition(),
                        Objects.toString(each.committed(), ""),
                        each.end(),
                        each.lag(),
                        Objects.toString(each.member(), ""));
            }
            var people = new Table("MEMBER", "CLIENT", "HOST");
            details.members().forEach(member -> people.row(member.id(), member.client(), member.host()));
            return "%s is %s, with a lag of %s%d. Protocol: %s. Coordinator: node %d.\n\n%s%s"
                    .formatted(
                            details.group(),
                            details.state(),
                            details.lag() > details.committedLag() ? "up to " : "",
                            details.lag(),
                            details.protocol(),
                            details.coordinator(),
                            offsets,
                            details.members().isEmpty() ? "" : "\n\n" + people);
        }
    }

    @Command(
            name = "delete",
            description = "Delete a group that has no members, and its offsets.",
            footer = "%nExample:%n  quire group delete acme.billing")
    static final class Delete extends AdminVerb {
        @Parameters(paramLabel = "GROUP")
        String group;

        @Override
        protected void run(Admin admin) throws InterruptedException {
            try {
                await(admin.deleteConsumerGroups(List.of(group)).all());
            } catch (GroupIdNotFoundException e) {
                throw GroupDetails.noSuchGroup(group);
            } catch (GroupNotEmptyException e) {
                throw GroupDetails.stillActive(group);
            }
            output.print(Map.of("group", group, "deleted", true), () -> "Deleted " + group + ".");
        }
    }
}
