package quire.feature.tiering.bucket;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What one listing of the marks shows of the nodes that use this node's prefix, and of their settings. Immutable.
 *
 * @param users see {@link RunMarks#users}
 * @param isOfMost whether those are most of the cluster's nodes
 * @param missedChecks for each running node that isn't among them, in how many listings in a row
 * @param fingerprints of each node's bucket.key
 * @param warnings about settings that differ
 */
record Attendance(
        List<Integer> users,
        boolean isOfMost,
        Map<Integer, Integer> missedChecks,
        Map<Integer, String> fingerprints,
        List<String> warnings) {
    static final Attendance UNKNOWN = new Attendance(List.of(), false, Map.of(), Map.of(), List.of());

    /** A node that has just started takes a moment to leave its mark, and a listing may be late. */
    private static final int CHECKS_TO_MISS = 5;

    /** @param fingerprint this node's own, which the listing may not show yet */
    Attendance next(RunMarks marks, String fingerprint) {
        ClusterRoll roll = marks.roll();
        int self = roll.self().node();
        List<Integer> present = marks.users();
        Map<Integer, Integer> missed = new TreeMap<>();
        roll.nodes().forEach((id, node) -> {
            if (node.isRunning() && !present.contains(id) && marks.showsThisRun()) {
                missed.put(id, Math.min(CHECKS_TO_MISS, missedChecks.getOrDefault(id, 0) + 1));
            }
        });
        Map<Integer, String> keys = new HashMap<>(marks.listed().fingerprints());
        keys.keySet().retainAll(roll.nodes().keySet());
        keys.put(self, fingerprint);

        List<String> found = new ArrayList<>();
        if (hasRival(keys, self, 1)) {
            found.add("has another bucket.key than most nodes, so it leaves the catalog's backups to them");
        } else if (hasRival(keys, self, 0)) {
            found.add("has another bucket.key than nodes %s, so the catalog's backups may need either key"
                    .formatted(differingFrom(keys, self)));
        }
        // One voice is enough.
        if (!absentees(missed).isEmpty() && present.stream().noneMatch(id -> id < self && roll.isRunning(id))) {
            found.add(
                    "finds that nodes %s run without its bucket and prefix, so the journals that they hold evict nothing; check their bucket.* settings"
                            .formatted(absentees(missed)));
        }
        return new Attendance(present, 2 * present.size() > roll.nodes().size(), missed, keys, found);
    }

    /** Whether no other bucket.key is on more nodes than that node's. */
    boolean hasUsualKey(int node) {
        return fingerprints.containsKey(node) && !hasRival(fingerprints, node, 1);
    }

    private static List<Integer> absentees(Map<Integer, Integer> missed) {
        return missed.keySet().stream()
                .filter(id -> missed.getOrDefault(id, 0) == CHECKS_TO_MISS)
                .toList();
    }

    /** Whether some other value than the node's is at least so many nodes ahead of it. */
    private static boolean hasRival(Map<Integer, String> values, int node, int lead) {
        int own = Collections.frequency(values.values(), values.get(node));
        return differingFrom(values, node).stream()
                .anyMatch(other -> Collections.frequency(values.values(), values.get(other)) >= own + lead);
    }

    private static List<Integer> differingFrom(Map<Integer, String> values, int node) {
        return values.entrySet().stream()
                .filter(other -> !other.getValue().equals(values.get(node)))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }
}
