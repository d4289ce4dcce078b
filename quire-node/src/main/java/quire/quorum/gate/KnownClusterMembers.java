package quire.quorum.gate;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.metadata.Controllers.Seat;

/**
 * The nodes that have called this voter's node, and belong to a cluster already. Empty controllers have no other way to
 * tell a new cluster from one whose metadata they have lost. Immutable.
 *
 * @param hadTime whether a node that is running would have called by now
 * @param controllersElsewhere for each of their clusters that may not have lost its metadata, the controllers that may hold it
 * @param hearsay the clusters that the callers know only from their disks. It isn't sent to other voters
 */
public record KnownClusterMembers(
        boolean hadTime,
        SortedMap<Integer, Long> clusterByNode,
        Map<Long, List<Seat>> controllersElsewhere,
        Set<Long> hearsay) {
    public static final KnownClusterMembers AWAITED =
            new KnownClusterMembers(false, Collections.emptySortedMap(), Map.of(), Set.of());
    public static final KnownClusterMembers NONE = AWAITED.inTime();

    public KnownClusterMembers inTime() {
        return new KnownClusterMembers(true, clusterByNode, controllersElsewhere, hearsay);
    }

    public KnownClusterMembers with(int node, long clusterId) {
        SortedMap<Integer, Long> next = new TreeMap<>(clusterByNode);
        next.put(node, clusterId);
        return new KnownClusterMembers(hadTime, next, controllersElsewhere, hearsay);
    }

    public KnownClusterMembers withControllers(Map<Long, List<Seat>> elsewhere, Set<Long> unconfirmed) {
        return new KnownClusterMembers(hadTime, clusterByNode, elsewhere, unconfirmed);
    }

    /** As this voter or any other has found. */
    Map<Long, List<Seat>> controllersElsewhereWith(VoterSurvey survey) {
        Map<Long, List<Seat>> all = new TreeMap<>();
        ofAll(survey).forEach(members -> all.putAll(members.controllersElsewhere));
        return all;
    }

    /** Whether a cluster that may have a quorum calls every voter. They are then its nodes, and not a new cluster's. */
    boolean areAllMissed(VoterSurvey survey) {
        return ofAll(survey).noneMatch(members -> members.controllersElsewhere.isEmpty());
    }

    private Stream<KnownClusterMembers> ofAll(VoterSurvey survey) {
        return Stream.concat(survey.answers().values().stream().map(VoterReport::members), Stream.of(this));
    }

    boolean isEmpty() {
        return clusterByNode.isEmpty();
    }

    /** The clusters that have called this voter or another, and have no controller elsewhere. */
    Set<Long> orphanedClusters(VoterSurvey survey) {
        Set<Long> clusters = new TreeSet<>();
        ofAll(survey).forEach(members -> clusters.addAll(members.clusterByNode.values()));
        clusters.removeAll(controllersElsewhereWith(survey).keySet());
        return clusters;
    }

    void write(ByteWriter out) {
        out.bool(hadTime)
                .list(
                        clusterByNode.entrySet(),
                        (caller, o) -> o.int32(caller.getKey()).int64(caller.getValue()))
                .list(
                        controllersElsewhere.entrySet(),
                        (cluster, o) -> o.int64(cluster.getKey()).structs(cluster.getValue(), Seat::write));
    }

    static KnownClusterMembers read(ByteReader in) {
        boolean hadTime = in.bool();
        SortedMap<Integer, Long> clusterByNode = new TreeMap<>();
        in.list(i -> Map.entry(i.int32(), i.int64()))
                .forEach(caller -> clusterByNode.put(caller.getKey(), caller.getValue()));
        Map<Long, List<Seat>> elsewhere = new TreeMap<>();
        in.list(i -> Map.entry(i.int64(), i.structs(Seat::read)))
                .forEach(cluster -> elsewhere.put(cluster.getKey(), cluster.getValue()));
        return new KnownClusterMembers(hadTime, clusterByNode, elsewhere, Set.of());
    }
}
