package quire.controller;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import quire.model.JournalRequest.ReportLog;
import quire.model.JournalRow;
import quire.model.Member;
import quire.model.Topology;

/**
 * Elects a leader when every member of a journal's in-sync set has restarted or stopped.
 *
 * <p>Each member's disk had all that was committed, but any one disk may have been swapped for an older copy, and its
 * node can't tell. So one log proves nothing, while the longer of two does.
 */
final class Recovery {
    private record Answer(Member from, ReportLog log) {}

    private static final Comparator<Answer> BY_LENGTH = Comparator.comparingInt(
                    (Answer answer) -> answer.log().lastEpoch())
            .thenComparingLong(answer -> answer.log().end());

    private final Map<Integer, Map<Integer, Answer>> answersByJournal = new HashMap<>();

    void record(Member from, ReportLog report) {
        answersByJournal
                .computeIfAbsent(report.journal(), _ -> new TreeMap<>())
                .put(from.node(), new Answer(from, report));
    }

    Optional<JournalRow> elect(JournalRow row, Topology topology) {
        List<Answer> fromMembers = answers(row, topology).stream()
                .filter(answer -> row.memberOn(answer.from().node()) != null)
                .toList();
        long intact = fromMembers.stream()
                .filter(answer -> row.hasDiskOf(answer.from()))
                .count();
        // A disk known to have lost something is the one bad disk, so it is no witness. But once nobody is left to
        // hear from, waiting gains nothing, and what it does hold is still a true prefix of some leader's log.
        boolean enough = intact >= JournalRow.MIN_COPIES
                || (intact > 0 && fromMembers.size() == row.inSync().size());
        if (!enough) {
            return Optional.empty();
        }
        Answer longest = Collections.max(
                fromMembers,
                BY_LENGTH
                        .thenComparing(answer -> row.hasDiskOf(answer.from()))
                        .thenComparing(
                                answer -> answer.from().node() == row.replicas().getFirst()));
        return Optional.of(crown(longest, row));
    }

    Optional<JournalRow> electAcceptingLoss(JournalRow row, Topology topology) {
        return answers(row, topology).stream().max(BY_LENGTH).map(longest -> {
            JournalRow elected = crown(longest, row);
            // The other logs may disagree with the winner's, so neither their incarnations nor their disks count now.
            return elected.withInSync(elected.inSync().stream()
                            .map(member -> member.equals(longest.from()) ? member : Member.placeholder(member.node()))
                            .toList())
                    .withLossAccepted();
        });
    }

    private List<Answer> answers(JournalRow row, Topology topology) {
        return answersByJournal.getOrDefault(row.id(), Map.of()).values().stream()
                .filter(answer -> answer.log().epoch() == row.epoch()
                        && topology.isRunning(answer.from())
                        && row.replicas().contains(answer.from().node()))
                .toList();
    }

    /** The other members keep their old incarnations, so nothing commits until one of them has caught up and rejoined. */
    private JournalRow crown(Answer winner, JournalRow row) {
        answersByJournal.remove(row.id());
        List<Member> members = new ArrayList<>(List.of(winner.from()));
        row.inSync().stream()
                .filter(member -> member.node() != winner.from().node())
                .forEach(members::add);
        return row.withLeader(winner.from().node()).withInSync(members);
    }
}
