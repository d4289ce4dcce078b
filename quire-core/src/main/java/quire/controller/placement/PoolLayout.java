package quire.controller.placement;

import quire.model.metadata.JournalKind;

/** How many journals a cluster should have, and how partitions and replicas are laid over them. */
public interface PoolLayout {
    /** For a {@link #width} that has no limit. */
    int ANY_WIDTH = 0;

    /** The fewest that a cluster gets, and so the size to which a small one can grow with a coordinator on every node. */
    int GROUP_JOURNALS = 30;

    static PoolLayout of(int journals, int width) {
        return of(journals, width, GROUP_JOURNALS);
    }

    /**
     * @param journals how many the cluster has in all, or 0 to go by the number of its nodes
     * @param fewestForGroups in that second case
     */
    static PoolLayout of(int journals, int width, int fewestForGroups) {
        return journals > 0 ? new Fixed(journals) : new PerNode(10, 5, 1, fewestForGroups, width);
    }

    /** @param partitions how many the cluster has, with those that are being created */
    int wanted(JournalKind kind, int nodes, long partitions);

    /** Whether a new node gets journals of its own. Otherwise it takes over other nodes' replicas. */
    boolean followsNodes();

    /** How many different nodes should follow the journals that one node leads. */
    int width();

    /** How many of a topic's partitions start in one journal. */
    default int partitionsTogether() {
        return 8;
    }

    /** Each node leads so many journals of each kind. Shards never move, so those for groups count only when the shards are made. */
    record PerNode(int quiet, int hot, int groups, int fewestForGroups, int width) implements PoolLayout {
        /** With as many group journals whatever the cluster's size. */
        public PerNode(int quiet, int hot, int groupJournals, int width) {
            this(quiet, hot, 0, groupJournals, width);
        }

        @Override
        public int wanted(JournalKind kind, int nodes, long partitions) {
            return switch (kind) {
                case QUIET -> quiet * nodes;
                case HOT -> hot * nodes;
                case GROUPS -> Math.max(fewestForGroups, groups * nodes);
            };
        }

        @Override
        public boolean followsNodes() {
            return true;
        }
    }

    /** A number that an operator has chosen. Where it is too small for a kind, the quiet journals serve for that too. */
    record Fixed(int journals) implements PoolLayout {
        @Override
        public int wanted(JournalKind kind, int nodes, long partitions) {
            int groups = journals == 1 ? 0 : Math.min(GROUP_JOURNALS, Math.ceilDiv(journals, 10));
            int hot = (journals - groups) / 3;
            return switch (kind) {
                case QUIET -> journals - groups - hot;
                case HOT -> hot;
                case GROUPS -> groups;
            };
        }

        @Override
        public boolean followsNodes() {
            return false;
        }

        @Override
        public int width() {
            return ANY_WIDTH;
        }
    }
}
