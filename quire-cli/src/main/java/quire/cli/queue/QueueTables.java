package quire.cli.queue;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quire.admin.QueueReport;
import quire.cli.support.Table;

/** What {@code quire queue list} and {@code describe} show. */
final class QueueTables {
    private static final List<String> COUNTS =
            List.of("WAITING", "IN-FLIGHT", "DELAYED", "DYING", "DEAD", "DROPPED", "EXPIRED", "OLDEST", "PARKED");

    private QueueTables() {}

    static Table of(List<QueueReport> reports) {
        Table table = tableWith("GROUP", "WORKERS");
        for (QueueReport report : reports) {
            Object[] cells = cells(report.total(), report.group(), report.sqs() ? "sqs" : report.workers());
            if (report.partitions().isEmpty()) {
                // Jobs may wait in a topic that it hasn't started on, so 0 could be false.
                Arrays.fill(cells, cells.length - COUNTS.size(), cells.length, "");
            }
            table.row(cells);
        }
        return table;
    }

    static String describe(QueueReport report) {
        Table table = tableWith("TOPIC", "PARTITION", "START");
        report.partitions()
                .forEach(each -> table.row(cells(each.counts(), each.topic(), each.partition(), each.startOffset())));
        String problems = report.partitions().stream()
                .filter(each -> !each.problem().isEmpty())
                .map(each -> "\n%s-%d is held up: %s.".formatted(each.topic(), each.partition(), each.problem()))
                .collect(Collectors.joining());
        String summary = report.sqs()
                ? "SQS queue %s: %d messages deleted."
                        .formatted(report.group(), report.total().accepted())
                : "Group %s: %d workers, %d messages accepted."
                        .formatted(
                                report.group(), report.workers(), report.total().accepted());
        return summary + notes(report) + "\n\n" + table + problems;
    }

    private static String notes(QueueReport report) {
        String notes = "";
        if (report.partitions().isEmpty()) {
            notes += "\nNothing is counted, since it has started on no topic that this login may describe."
                    + " If its topic was deleted and made again, start a worker or run `quire queue create` again.";
        }
        if (report.mostToRedrive() instanceof Long most) {
            notes += "\nDead letters: %d so far, and %s to redrive."
                    .formatted(report.total().dead(), most == 0 ? "none" : "at most " + most);
        }
        if (report.total().unexamined() > 0) {
            notes += "\n%d of the waiting messages haven't been read yet, and may be delayed."
                    .formatted(report.total().unexamined());
        }
        return notes;
    }

    private static Object[] cells(QueueReport.Counts counts, Object... first) {
        return Stream.concat(
                        Stream.of(first),
                        Stream.of(
                                (counts.unexamined() > 0 ? "<=" : "") + counts.waiting(),
                                counts.inFlight(),
                                counts.delayed(),
                                counts.dying(),
                                counts.dead(),
                                counts.dropped(),
                                counts.expired(),
                                counts.oldestSeconds() < 0 ? "" : counts.oldestSeconds() + "s",
                                counts.parked()))
                .toArray();
    }

    private static Table tableWith(String... first) {
        return new Table(Stream.concat(Stream.of(first), COUNTS.stream()).toArray(String[]::new));
    }
}
