package quire.feature.tiering.bucket;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import quire.model.metadata.Member;

/**
 * The marks by which each run of a node shows that it uses a prefix. A node's settings change only with a restart, and its other
 * {@linkplain NodeMarks marks} outlast that, and are copied along when the cluster moves to another bucket.
 *
 * <pre>
 * nodes/CLUSTER/run-ID-INCARNATION   this run has this bucket and prefix
 * </pre>
 */
record RunMarks(NodeMarks.Listing listed, ClusterRoll roll) {
    static String nameOf(Member run) {
        return nameOf(run.node(), run.incarnation());
    }

    private static String nameOf(int node, long incarnation) {
        return startOf(node) + HexFormat.of().toHexDigits(incarnation);
    }

    private static String startOf(int node) {
        return "run-" + node + "-";
    }

    /** All of this node's marks, of both kinds and of any run. */
    List<String> own() {
        int self = roll.self().node();
        return Stream.concat(listed.marksOf(self).stream(), startingWith(startOf(self)))
                .toList();
    }

    /** The mark of this node's last run must stay while the metadata names that, or nodes that restart together would each seem alone. */
    boolean isOfRegisteredRun(String name) {
        int self = roll.self().node();
        return roll.nodes().get(self) instanceof ClusterRoll.Entry entry
                && entry.incarnation().stream().anyMatch(run -> name.equals(nameOf(self, run)));
    }

    /** A listing that leaves out this run's own mark says nothing against the others. */
    boolean showsThisRun() {
        return listed.names().contains(nameOf(roll.self()));
    }

    /** This node, and the others whose latest runs have this prefix, as far as their releases show that. */
    List<Integer> users() {
        Map<Integer, String> marked = listed.fingerprints();
        Stream<Integer> others = roll.nodes().entrySet().stream()
                .filter(node -> node.getValue().incarnation().isPresent()
                        ? listed.names()
                                .contains(nameOf(
                                        node.getKey(),
                                        node.getValue().incarnation().getAsLong()))
                        : marked.containsKey(node.getKey()))
                .map(Map.Entry::getKey);
        return Stream.concat(Stream.of(roll.self().node()), others)
                .distinct()
                .sorted()
                .toList();
    }

    private Stream<String> startingWith(String start) {
        return listed.names().stream().filter(name -> name.startsWith(start));
    }
}
