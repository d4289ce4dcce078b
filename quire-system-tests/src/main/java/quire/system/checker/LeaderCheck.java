package quire.system.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quire.system.history.Event.LeaderSeen;
import quire.system.history.Event.Message;
import quire.system.history.Event.Read;

/**
 * Checks one partition's leader epochs. A node that is cut off may lag behind the others, and clients ignore it by
 * its lower epoch; but no node may go back on itself, not even across a restart, and nor may the log.
 */
final class LeaderCheck {
    private LeaderCheck() {}

    static void run(Events events, Report report) {
        Map<String, LeaderSeen> lastBySource = new HashMap<>();
        Map<Integer, LeaderSeen> firstByEpoch = new HashMap<>();
        for (LeaderSeen seen : events.of(LeaderSeen.class)) {
            LeaderSeen last = lastBySource.put(seen.source(), seen);
            if (last != null && seen.epoch() < last.epoch()) {
                report.violation(Promise.LEADER_EPOCH_NEVER_FALLS, seen.at(), seen + " after " + last);
            }
            LeaderSeen first = seen.leader() < 0 ? null : firstByEpoch.putIfAbsent(seen.epoch(), seen);
            if (first != null && first.leader() != seen.leader()) {
                report.violation(Promise.ONE_LEADER_PER_EPOCH, seen.at(), seen + " against " + first);
            }
        }
        for (Read read : events.of(Read.class)) {
            List<Message> messages = read.messages();
            for (int i = 1; i < messages.size(); i++) {
                if (messages.get(i).leaderEpoch() < messages.get(i - 1).leaderEpoch()) {
                    report.violation(
                            Promise.LEADER_EPOCH_NEVER_FALLS,
                            read.at(),
                            messages.get(i) + " follows " + messages.get(i - 1) + " in " + read.partition());
                }
            }
        }
    }
}
