package quire.spi;

import java.util.List;
import quire.model.metadata.Address;
import quire.model.metadata.Member;

/**
 * @param voters the controllers by this node's settings, which stand in until the metadata names them
 * @param windowBytes the most that may be appended but uncommitted, over all the journals that the node leads
 * @param catchUpBytesPerSecond the most that the node copies from others to catch up
 * @param copyReplyBytes the size of one reply to a replica that is catching up
 * @param maxProducers how many (producer, partition) pairs the node's replicas remember between them
 * @param partitionsPerTurn a starting node goes through replicas with about so many before it turns to its messages again
 * @param silenceMillis how long the controller bears with a silent node
 */
public record EngineConfig(
        Member self,
        Address address,
        String rack,
        List<Integer> voters,
        int windowBytes,
        long catchUpBytesPerSecond,
        int copyReplyBytes,
        int maxProducers,
        int partitionsPerTurn,
        long silenceMillis) {}
