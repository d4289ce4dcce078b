package quire.broker.metadata;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;

/**
 * The journals that may still serve a topic which the catalog no longer has. Every node works this out for itself, from the
 * deletions that it applies. A snapshot doesn't say what was deleted, so after one every journal is in doubt until it has answered.
 */
final class UnheardDeletions {
    private static final long UNSET = Long.MAX_VALUE;

    private static final class Doubt {
        final Set<String> tenants = new HashSet<>();
        boolean isOfAnybody;

        /** One that has the deletions, and the journal's election in {@link #epoch}. */
        long version = UNSET;

        int epoch;
    }

    private final ClusterState cluster;
    private final Map<Integer, Doubt> byJournal = new TreeMap<>();
    private long snapshotVersion = -1;

    UnheardDeletions(ClusterState cluster) {
        this.cluster = cluster;
    }

    /**
     * A journal that has no leader may be cut off with all its replicas, and go on serving. But its last leader serves only while
     * every in-sync member follows it, which none does that has heard of the later epoch. So one of these must have heard.
     */
    static List<Integer> witnessesOf(JournalRow row) {
        return row.hasLeader()
                ? List.of(row.leader())
                : row.inSync().stream().map(Member::node).toList();
    }

    void onDeleted(int journal, String tenant) {
        renew(journal).tenants.add(tenant);
    }

    boolean mayServeAnyOf(int journal, Set<String> tenants) {
        noteSnapshot();
        return byJournal.get(journal) instanceof Doubt doubt
                && (doubt.isOfAnybody || !Collections.disjoint(doubt.tenants, tenants));
    }

    /** Returns the nodes to ask for their versions. */
    Set<Integer> review() {
        noteSnapshot();
        Set<Integer> unheard = new TreeSet<>();
        byJournal.forEach((journal, doubt) -> {
            JournalRow row = cluster.topology().journal(journal);
            if (doubt.version == UNSET || doubt.epoch != row.epoch()) {
                doubt.version = cluster.version();
                doubt.epoch = row.epoch();
            }
            unheard.addAll(witnessesOf(row));
        });
        return unheard;
    }

    void onVersionHeld(int node, long version) {
        noteSnapshot();
        byJournal.entrySet().removeIf(each -> {
            JournalRow row = cluster.topology().journal(each.getKey());
            return version >= each.getValue().version
                    && row.epoch() == each.getValue().epoch
                    && witnessesOf(row).contains(node);
        });
    }

    private void noteSnapshot() {
        if (snapshotVersion != cluster.snapshotVersion()) {
            snapshotVersion = cluster.snapshotVersion();
            byJournal.clear();
            cluster.topology().journals().forEach(row -> renew(row.id()).isOfAnybody = true);
        }
    }

    private Doubt renew(int journal) {
        Doubt doubt = byJournal.computeIfAbsent(journal, _ -> new Doubt());
        doubt.version = UNSET;
        return doubt;
    }
}
