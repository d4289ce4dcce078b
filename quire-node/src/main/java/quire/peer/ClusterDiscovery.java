package quire.peer;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * How a node whose disk has joined no cluster learns which one is its own. Every cluster uses the same ids, and addresses
 * are used again, so a caller proves nothing: it takes the word of most of the controllers that the node itself has dialled.
 * Any thread may call it.
 */
final class ClusterDiscovery {
    private final Set<Integer> controllers;
    private final boolean isController;
    /** 0 for a controller that knows none either. */
    private final Map<Integer, Long> clusterByController = new HashMap<>();

    private final Map<Integer, Long> clusterByCaller = new HashMap<>();

    ClusterDiscovery(int self, Set<Integer> controllers) {
        this.controllers = Set.copyOf(controllers);
        this.isController = controllers.contains(self);
        if (isController) {
            clusterByController.put(self, 0L);
        }
    }

    synchronized void answeredBy(int node, long clusterId) {
        if (controllers.contains(node)) {
            clusterByController.put(node, clusterId);
        }
    }

    synchronized void calledBy(int node, long clusterId) {
        clusterByCaller.put(node, clusterId);
    }

    /** 0 until most of the controllers name the same. */
    synchronized long agreed() {
        return clusterByController.values().stream()
                .filter(this::isNamedByMost)
                .findAny()
                .orElse(0L);
    }

    /**
     * If the controllers' disks are all empty, only their callers can say whose metadata they have lost.
     *
     * @param hasController whether that cluster is known to have a controller at work, and so hasn't lost these
     */
    synchronized boolean suggests(long clusterId, boolean hasController) {
        return clusterByController.values().stream().allMatch(named -> named == 0)
                ? !hasController && isController && isNamedByMost(0) && clusterByCaller.containsValue(clusterId)
                : clusterByController.containsValue(clusterId);
    }

    private boolean isNamedByMost(long clusterId) {
        return 2 * Collections.frequency(clusterByController.values(), clusterId) > controllers.size();
    }
}
