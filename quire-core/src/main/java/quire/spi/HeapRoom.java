package quire.spi;

/** Says how full the heaps of a journal's nodes are. Every replica must hold what its leader admits, and can refuse nothing itself. */
public interface HeapRoom extends NodeService {
    enum Use {
        PARTITIONS,
        QUEUES,
        TRANSACTIONAL_IDS,
        OPEN_TRANSACTIONS
    }

    /** Of the fullest of the journal's nodes, over all the replicas that it holds. At 1 that use has all its share. */
    double fullness(Use use, int journal);
}
