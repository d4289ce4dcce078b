package quire.controller;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quire.model.Network;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Topology;
import quire.protocol.ControlMessage.Commit;

/**
 * Sends a commit to the running nodes. Every busy journal has a new floor every two seconds, so if all nodes got all of those, the
 * controller's traffic would grow with the square of their number. A node gets those that {@link Topology#keepersOfAllFloors} promises.
 */
final class CommitBroadcast {
    private CommitBroadcast() {}

    /** @param topology as it is after the commit */
    static void send(ChangeSet set, byte[] encoded, Topology topology, Network network) {
        List<Change> forAll = new ArrayList<>();
        Map<Integer, List<Change>> floorsByNode = new HashMap<>();
        for (Change change : set.changes()) {
            if (change instanceof Change.RaiseFloor floor) {
                for (int node : topology.journal(floor.journal()).replicas()) {
                    floorsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(floor);
                }
            } else {
                forAll.add(change);
            }
        }
        // Otherwise encoding the rest again for each node would cost more than it saves.
        boolean isMostlyFloors = !floorsByNode.isEmpty() && 2 * encode(set, forAll).length < encoded.length;
        Commit whole = new Commit(encoded);
        for (NodeInfo node : topology.nodes().values()) {
            if (!node.isRunning()) {
                continue;
            }
            if (isMostlyFloors && !topology.keepersOfAllFloors().contains(node.id())) {
                List<Change> own = new ArrayList<>(forAll);
                own.addAll(floorsByNode.getOrDefault(node.id(), List.of()));
                network.send(node.id(), new Commit(encode(set, own)));
            } else {
                network.send(node.id(), whole);
            }
        }
    }

    private static byte[] encode(ChangeSet set, List<Change> some) {
        return new ChangeSet(set.version(), set.afterTenure(), some).encode();
    }
}
