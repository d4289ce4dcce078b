package quire.system.checker;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quire.system.history.Event;

/** Checks what a share group's workers got from one partition, and what they were told. */
final class QueueCheck {
    /** How long a reply may have lain in its client, behind a call to another node. */
    private static final long STALE_REPLY_MICROS = 10_000_000;

    private QueueCheck() {}

    static void run(Events events, CheckReport report) {
        if (events.of(Event.QueueExpected.class).isEmpty()) {
            return;
        }
        Map<Long, List<Event.Delivery>> deliveries =
                events.of(Event.Delivery.class).stream().collect(Collectors.groupingBy(Event.Delivery::offset));
        Map<Long, List<Event.DeadLetter>> letters =
                events.of(Event.DeadLetter.class).stream().collect(Collectors.groupingBy(Event.DeadLetter::offset));
        deliveries.values().forEach(ofOne -> checkLocks(ofOne, report));
        Stream<Event.Job> written = events.of(Event.Write.class).stream()
                .filter(write -> write.acknowledged() && write.offset() >= 0)
                .map(write -> new Event.Job(write.at(), write.partition(), write.offset(), write.checksum()));
        Stream.concat(written, events.of(Event.Job.class).stream())
                .forEach(job -> checkFate(
                        job,
                        deliveries.getOrDefault(job.offset(), List.of()),
                        letters.getOrDefault(job.offset(), List.of()),
                        report));
    }

    private static void checkFate(
            Event.Job job, List<Event.Delivery> deliveries, List<Event.DeadLetter> letters, CheckReport report) {
        boolean mayBeAccepted =
                deliveries.stream().anyMatch(each -> each.verdict().equals("ACCEPT"));
        boolean isRejected = deliveries.stream()
                .anyMatch(each -> each.confirmed() && each.verdict().equals("REJECT"));
        if (letters.isEmpty() && (isRejected || !mayBeAccepted)) {
            report.violation(Promise.QUEUED_UNTIL_FINISHED, job.at(), job + " has no dead letter, after " + deliveries);
        }
        if (deliveries.stream().anyMatch(each -> each.checksum() != job.checksum())
                || letters.stream().anyMatch(each -> each.checksum() != job.checksum())) {
            report.violation(Promise.NOTHING_CHANGED_OR_INVENTED, job.at(), job + " became " + deliveries + letters);
        }
        if (!letters.isEmpty()
                && deliveries.stream()
                        .anyMatch(each -> each.confirmed() && each.verdict().equals("ACCEPT"))) {
            report.violation(Promise.FINISHED_STAYS_FINISHED, job.at(), job + " was accepted, yet has a dead letter");
        }
    }

    private static void checkLocks(List<Event.Delivery> deliveries, CheckReport report) {
        List<Event.Delivery> confirmed =
                deliveries.stream().filter(Event.Delivery::confirmed).toList();
        // Each confirmed verdict saves its count, so the next lock has a higher one.
        if (confirmed.stream().map(Event.Delivery::count).distinct().count() < confirmed.size()) {
            report.violation(Promise.ONE_LOCK_PER_MESSAGE, confirmed.getLast().at(), confirmed.toString());
        }
        for (Event.Delivery last : confirmed) {
            if (!last.verdict().equals("RELEASE")
                    && deliveries.stream()
                            .anyMatch(other -> other.confirmed()
                                    ? other.count() > last.count()
                                    : other.deliveredAt() > last.at() + STALE_REPLY_MICROS)) {
                report.violation(Promise.FINISHED_STAYS_FINISHED, last.at(), deliveries.toString());
            }
        }
    }
}
