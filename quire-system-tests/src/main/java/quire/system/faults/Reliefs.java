package quire.system.faults;

import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The nodes that have less than a full share, by the controllers' latest word on each. */
record Reliefs(Set<Integer> nodes) {
    private static final Pattern SHARE = Pattern.compile("Node (\\d+) .*Its share is now (\\d+)% of hot partitions");

    /** @param logLines of all the nodes, each beginning with its time */
    static Reliefs in(Stream<String> logLines) {
        Set<Integer> nodes = new TreeSet<>();
        logLines.filter(line -> line.contains("Its share is now"))
                .sorted()
                .map(SHARE::matcher)
                .filter(Matcher::find)
                .forEachOrdered(share -> {
                    if (share.group(2).equals("100")) {
                        nodes.remove(Integer.valueOf(share.group(1)));
                    } else {
                        nodes.add(Integer.valueOf(share.group(1)));
                    }
                });
        return new Reliefs(nodes);
    }

    boolean include(int node) {
        return nodes.contains(node);
    }

    /**
     * Whether a straggler got what is promised. At most a third of the nodes are relieved at once, so it may go without,
     * but only if those places were all taken before it began to straggle, and still are.
     */
    boolean areFairTo(int straggler, Reliefs before, int clusterSize) {
        return include(straggler)
                || before.nodes.stream().filter(this::include).count() >= Math.max(1, clusterSize / 3);
    }
}
