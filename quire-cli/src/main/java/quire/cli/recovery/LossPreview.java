package quire.cli.recovery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quire.broker.BrokerStatus.Damage;
import quire.broker.BrokerStatus.Reach;
import quire.broker.BrokerStatus.ReplicaStatus;
import quire.broker.Holdings.Holding;
import quire.cli.operate.JournalCommand.Details;
import quire.cli.operate.JournalCommand.Replica;
import quire.cli.support.Table;
import quire.http.report.CatalogReport;
import quire.model.metadata.JournalRow;

/** Says which of a journal's logs an accepted loss would keep, and what it would give up. */
public final class LossPreview {
    private LossPreview() {}

    public static String of(Details details) {
        int id = details.journal().id();
        Replica kept = kept(details);
        if (kept == null || !(kept.status() instanceof ReplicaStatus log)) {
            return "Journal " + id + ": no log that it could go on from is within reach.";
        }
        List<String> lines = new ArrayList<>();
        lines.add("Journal %d would go on from node %d's log, of %d entries and %s."
                .formatted(id, kept.node(), log.end(), Table.bytes(log.retainedBytes())));
        lines.add(shortfall(log.reach()));
        if (!log.damage().equals(Damage.NONE)) {
            lines.add("That log is damaged, and the damaged messages are given up.");
        }
        for (Replica other : details.replicas()) {
            if (other.node() != kept.node()) {
                lines.add(fateOf(other));
            }
        }
        return String.join("\n  ", lines);
    }

    /** A line for each partition that is written in these journals, and for any other that would give something up. */
    public static String ofPartitions(List<Details> journals, CatalogReport catalog, LossSurvey survey) {
        Map<Integer, Integer> keptNodes = new HashMap<>();
        for (Details details : journals) {
            int node = kept(details) instanceof Replica replica ? replica.node() : JournalRow.NOBODY;
            if (node != JournalRow.NOBODY && !survey.hasHeard(node)) {
                return "Node " + node + " hasn't said which offsets it holds, so they can't be listed. Try again.";
            }
            keptNodes.put(details.journal().id(), node);
        }
        SortedSet<String> lines = new TreeSet<>();
        for (CatalogReport.Topic topic : catalog.topics()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                List<String> clauses = fateOf(topic.partitions().get(index), keptNodes, survey);
                if (!clauses.isEmpty()) {
                    lines.add(topic.name() + "-" + index + ": " + String.join("; ", clauses) + ".");
                }
            }
        }
        return (lines.isEmpty()
                        ? "No partition is known to give up anything."
                        : "What would become of each partition:\n  " + String.join("\n  ", lines))
                + "\n" + survey.caveat();
    }

    private static List<String> fateOf(
            CatalogReport.Partition partition, Map<Integer, Integer> keptNodes, LossSurvey survey) {
        List<Holding> survivors =
                new ArrayList<>(survey.piecesIn(partition.id(), journal -> !keptNodes.containsKey(journal)));
        List<LossSurvey.Copy> others = new ArrayList<>();
        for (LossSurvey.Copy copy : survey.copiesOf(partition.id())) {
            if (keptNodes.get(copy.piece().journal()) instanceof Integer node) {
                if (node == copy.node()) {
                    survivors.add(copy.piece());
                } else {
                    others.add(copy);
                }
            }
        }
        others.removeIf(copy -> survivors.contains(copy.piece()));
        var fate = PartitionFate.of(survivors);
        boolean isWrittenThere = keptNodes.containsKey(partition.journal());
        if (!isWrittenThere && fate.givenUp().isEmpty() && others.isEmpty()) {
            return List.of();
        }
        List<String> clauses = fate.clauses();
        if (isWrittenThere) {
            clauses.add(fate.lossOfTheRest());
        }
        clauses.addAll(LossSurvey.setAsideBy(others));
        return clauses;
    }

    private static @Nullable Replica kept(Details details) {
        Integer leader = details.journal().leader();
        Replica kept = null;
        Reach best = null;
        // Of equal logs, the controller takes that of the lowest node.
        for (Replica replica : details.replicas().stream()
                .sorted(Comparator.comparingInt(Replica::node))
                .toList()) {
            if (replica.status() instanceof ReplicaStatus status
                    && (leader == null ? best == null || status.reach().beats(best) : leader == replica.node())) {
                kept = replica;
                best = status.reach();
            }
        }
        return kept;
    }

    private static String shortfall(Reach reach) {
        if (!reach.floor().isAbove(reach.end())) {
            return "It ends no sooner than the controllers know the journal to have committed. They can't tell what came after.";
        }
        long missing = reach.floor().end() - reach.end().end();
        return missing > 0
                ? "IT LACKS AT LEAST " + missing + " COMMITTED ENTRIES, of which most are usually batches of messages."
                : "IT LACKS WHAT WAS COMMITTED IN EPOCH " + reach.floor().epoch() + ".";
    }

    private static String fateOf(Replica other) {
        if (!(other.status() instanceof ReplicaStatus log)) {
            return "Node %d shows no log. Whatever only it holds is given up, and set aside if it returns."
                    .formatted(other.node());
        }
        return log.end() == 0
                ? "Node %d's log is empty.".formatted(other.node())
                : "Node %d's log, of %d entries and %s, is set aside and copied afresh."
                        .formatted(other.node(), log.end(), Table.bytes(log.retainedBytes()));
    }
}
