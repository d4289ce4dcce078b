package quire.system.checker;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import quire.system.history.Event;

/** Checks what SQS's clients were told. */
final class SqsCheck {
    /** Journal time is in whole milliseconds, on several clocks. */
    private static final long SLACK_MICROS = 5000;

    private static final long SECOND = 1_000_000;

    private SqsCheck() {}

    static void run(Events all, CheckReport report) {
        List<Event.SqsSend> sends = all.of(Event.SqsSend.class);
        if (sends.isEmpty()) {
            return;
        }
        List<Event.SqsDelivery> deliveries = all.of(Event.SqsDelivery.class);
        Map<Long, List<Event.SqsDelivery>> byNumber =
                deliveries.stream().collect(Collectors.groupingBy(Event.SqsDelivery::number));
        Map<String, List<Event.SqsSettlement>> settlements =
                all.of(Event.SqsSettlement.class).stream().collect(Collectors.groupingBy(Event.SqsSettlement::copy));
        Map<String, List<Event.SqsDelivery>> byCopy =
                deliveries.stream().collect(Collectors.groupingBy(Event.SqsDelivery::copy));
        sends.forEach(send -> checkFate(send, byNumber.getOrDefault(send.number(), List.of()), settlements, report));
        byCopy.forEach((copy, ofOne) -> checkCopy(ofOne, settlements.getOrDefault(copy, List.of()), report));

        long confirmed = sends.stream().filter(Event.SqsSend::confirmed).count();
        if (confirmed == 0) {
            report.violation(Promise.HISTORY_IS_COMPLETE, 0, "no send through SQS's API was confirmed");
        }
        report.note("%,d of %,d SQS sends confirmed; %,d deliveries of %,d stored messages, with dead letters"
                .formatted(confirmed, sends.size(), deliveries.size(), byCopy.size()));
    }

    private static void checkFate(
            Event.SqsSend send,
            List<Event.SqsDelivery> deliveries,
            Map<String, List<Event.SqsSettlement>> settlements,
            CheckReport report) {
        boolean mayBeDeleted = deliveries.stream()
                .flatMap(each -> settlements.getOrDefault(each.copy(), List.of()).stream())
                .anyMatch(Event.SqsSettlement::deletes);
        if (send.confirmed() && !mayBeDeleted) {
            report.violation(Promise.QUEUED_UNTIL_FINISHED, send.at(), send + " is gone, after " + deliveries);
        }
        if (deliveries.stream()
                .anyMatch(each -> each.at() + SLACK_MICROS < send.askedAt() + send.delaySeconds() * SECOND)) {
            report.violation(Promise.HIDDEN_STAYS_HIDDEN, send.at(), send + " came early: " + deliveries);
        }
    }

    private static void checkCopy(
            List<Event.SqsDelivery> deliveries, List<Event.SqsSettlement> settlements, CheckReport report) {
        for (Event.SqsSettlement each : settlements) {
            if (each.deletes()
                    && each.confirmed()
                    && deliveries.stream().anyMatch(later -> later.askedAt() > each.at())) {
                report.violation(Promise.FINISHED_STAYS_FINISHED, each.at(), each + " was undone: " + deliveries);
            }
        }
        for (Event.SqsDelivery earlier : deliveries) {
            long until = hiddenUntil(earlier, settlements);
            if (deliveries.stream()
                    .filter(other -> !other.equals(earlier))
                    .anyMatch(other -> other.count() == earlier.count()
                            || (other.count() > earlier.count() && other.at() + SLACK_MICROS < until))) {
                report.violation(Promise.HIDDEN_STAYS_HIDDEN, earlier.at(), deliveries + " after " + settlements);
            }
        }
    }

    /** A worker changes a delivery's timeout once at most. A change that wasn't confirmed may or may not have been made. */
    private static long hiddenUntil(Event.SqsDelivery delivery, List<Event.SqsSettlement> settlements) {
        long until = delivery.askedAt() + delivery.hideSeconds() * SECOND;
        for (Event.SqsSettlement change : settlements) {
            if (!change.deletes() && change.count() == delivery.count()) {
                long changed = change.askedAt() + change.hideSeconds() * SECOND;
                return change.confirmed() ? changed : Math.min(until, changed);
            }
        }
        return until;
    }
}
