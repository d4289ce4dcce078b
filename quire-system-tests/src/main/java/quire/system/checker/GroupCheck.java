package quire.system.checker;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import quire.system.history.Event.Commit;
import quire.system.history.Event.CommittedOffset;

/** Checks the groups' offsets in one partition. The recorded consumers only ever commit forwards. */
final class GroupCheck {
    private GroupCheck() {}

    static void run(Events events, Report report) {
        Map<String, Floor> floors = new HashMap<>();
        Map<String, Set<Long>> attempted = new HashMap<>();
        for (Commit commit : events.of(Commit.class)) {
            attempted.computeIfAbsent(commit.group(), _ -> new HashSet<>()).add(commit.offset());
            if (commit.confirmed()) {
                floors.computeIfAbsent(commit.group(), _ -> new Floor()).learn(commit.at(), commit.offset());
            }
        }
        List<CommittedOffset> answers = events.of(CommittedOffset.class);
        for (CommittedOffset answer : answers) {
            floors.computeIfAbsent(answer.group(), _ -> new Floor()).learn(answer.at(), answer.offset());
        }
        for (CommittedOffset answer : answers) {
            long known = Objects.requireNonNull(floors.get(answer.group())).before(answer.askedAt());
            if (answer.offset() < known) {
                report.violation(
                        Promise.GROUP_OFFSET_NEVER_FALLS, answer.at(), answer + " although " + known + " was known");
            }
            if (answer.offset() >= 0
                    && !attempted.getOrDefault(answer.group(), Set.of()).contains(answer.offset())) {
                report.violation(Promise.NOTHING_CHANGED_OR_INVENTED, answer.at(), answer + " was never committed");
            }
        }
    }
}
