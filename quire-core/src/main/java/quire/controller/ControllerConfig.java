package quire.controller;

/**
 * @param journals how many journals to spread partitions over, or 0 to go by the number of nodes
 * @param journalsPerNode how many journals each node should lead, once there are partitions enough
 * @param silenceMillis how long a node may be silent before its journals are moved
 * @param graceMillis how long a node may be gone before its replicas are rebuilt elsewhere
 */
public record ControllerConfig(int journals, int journalsPerNode, long silenceMillis, long graceMillis) {
    private static final int JOURNALS_PER_NODE = 10;

    public ControllerConfig(int journals, long silenceMillis, long graceMillis) {
        this(journals, JOURNALS_PER_NODE, silenceMillis, graceMillis);
    }

    int journalsWanted(int nodes) {
        return journals > 0 ? journals : journalsPerNode * nodes;
    }
}
