package quire.cli.tenant;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quire.http.client.TenantClient;
import quire.http.report.ClusterReport;
import quire.http.report.Usage;
import quire.http.report.UsageReport;

/** One try at adding up the nodes' shares of the bills. */
final class UsageSum {
    final SortedMap<String, Usage> tenants = new TreeMap<>();
    final SortedMap<String, Usage> former = new TreeMap<>();

    /** Each is a reason why the sum may be wrong. */
    final List<String> gaps = new ArrayList<>();

    private final Set<Integer> journals = new HashSet<>();
    private final SortedSet<Integer> unsureJournals = new TreeSet<>();
    private int silentNodes;

    /** @param tenant null for all */
    void addUp(ClusterReport cluster, Function<ClusterReport.Node, TenantClient> clients, @Nullable String tenant) {
        // All save before any is read, since one may save in a journal that another leads.
        List<ClusterReport.Node> answering = new ArrayList<>();
        for (ClusterReport.Node node : cluster.nodes()) {
            try {
                if (!clients.apply(node).saveUsage()) {
                    gaps.add("Node " + node.id()
                            + " has counted usage that isn't in a journal yet. If that lasts, see its log.");
                }
                answering.add(node);
            } catch (IOException _) {
                noteSilence(node);
            }
        }
        for (ClusterReport.Node node : answering) {
            try {
                add(clients.apply(node).usage(tenant), cluster);
            } catch (IOException _) {
                noteSilence(node);
            }
        }
        checkCoverage(cluster);
    }

    /** Handovers are soon over, but a silent node may take seconds to ask. */
    boolean isWorthAnotherTry() {
        return gaps.size() > silentNodes;
    }

    private void noteSilence(ClusterReport.Node node) {
        silentNodes++;
        gaps.add("Node " + node.id()
                + " doesn't answer, so its connections and its latest reads and requests are missing.");
    }

    private void add(UsageReport share, ClusterReport cluster) {
        if (share.stale()) {
            gaps.add("Node " + share.node() + " hears no controller and may not know whose a name is now, so its share "
                    + (cluster.current() ? "is left out." : "may be wrong."));
            if (cluster.current()) {
                return;
            }
        }
        share.tenants().forEach(usage -> tenants.merge(usage.tenant(), usage, Usage::plus));
        share.former().forEach(usage -> former.merge(usage.tenant(), usage, Usage::plus));

        for (int journal : share.journals()) {
            if (!journals.add(journal)) {
                unsureJournals.add(journal);
            }
        }
    }

    private void checkCoverage(ClusterReport cluster) {
        cluster.journals().stream()
                .filter(journal -> !journals.contains(journal.id()))
                .forEach(journal -> unsureJournals.add(journal.id()));
        if (!unsureJournals.isEmpty()) {
            gaps.add("Journals " + unsureJournals
                    + " are changing leader or have none, so their usage is missing or counted twice.");
        }
    }
}
