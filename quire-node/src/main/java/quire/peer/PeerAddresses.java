package quire.peer;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import quire.model.metadata.Address;
import quire.model.metadata.NodeInfo;

/**
 * Where each node is dialled. The metadata decides for a running node, but a node whose peers have all moved can't get newer
 * metadata. So when a dial fails, the next goes to where the node last said that it is, and the one after that back. For the loop only.
 */
final class PeerAddresses {
    private final Map<Integer, Address> dialled;
    private final Map<Integer, Address> advertised = new ConcurrentHashMap<>();

    PeerAddresses(Map<Integer, Address> seeds) {
        dialled = new HashMap<>(seeds);
    }

    boolean has(int node) {
        return dialled.containsKey(node);
    }

    Address of(int node) {
        return Objects.requireNonNull(dialled.get(node));
    }

    /** Returns whether that replaces another. */
    boolean use(int node, Address address) {
        return dialled.put(node, address) instanceof Address before && !before.equals(address);
    }

    void useIfUnknown(int node, Address address) {
        dialled.putIfAbsent(node, address);
    }

    /** A process with that id has greeted as a node of this cluster. */
    void advertisedBy(int node, Address address) {
        advertised.put(node, address);
        useIfUnknown(node, address);
    }

    /** Any thread may call it. */
    Optional<Address> lastAdvertisedBy(int node) {
        return Optional.ofNullable(advertised.get(node));
    }

    /** Any thread may call it. */
    Map<Integer, Address> lastAdvertised() {
        return Map.copyOf(advertised);
    }

    void failedAt(int node, Address address, @Nullable NodeInfo registered) {
        if (!address.equals(dialled.get(node))) {
            return;
        }
        if (advertised.get(node) instanceof Address said && !said.equals(address)) {
            dialled.put(node, said);
        } else if (registered != null && registered.isRunning()) {
            dialled.put(node, registered.address());
        }
    }
}
