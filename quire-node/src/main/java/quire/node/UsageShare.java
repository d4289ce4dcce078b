package quire.node;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.kafka.quota.Accounts;
import quire.kafka.quota.Totals;
import quire.node.UsageFiles.Saved;

/**
 * The totals that one node has counted on one disk, as far as they are known here. They only grow, so copies are merged by
 * taking the larger, and it doesn't matter how often or in what order they come. One thread at a time may call it.
 */
final class UsageShare {
    private static final Logger LOG = LoggerFactory.getLogger(UsageShare.class);
    private static final int FIRST_PRUNING_SIZE = 64;

    /** @param sinceMillis when the node began from zero */
    record Id(int node, long sinceMillis) {
        private static final Pattern FILE = Pattern.compile("usage-(\\d{1,9})-(\\d{1,18})\\.[01]");

        static Optional<Id> ofFile(String name) {
            Matcher parts = FILE.matcher(name);
            return parts.matches()
                    ? Optional.of(new Id(Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2))))
                    : Optional.empty();
        }
    }

    /** @param change numbers the rows in the order in which they last changed */
    record Row(Totals totals, long change) {}

    final Id id;
    private final UsageFiles files;
    private final Accounts accounts;
    private final long clusterId;
    private final Map<String, Row> rows = new HashMap<>();
    private int pruningSize = FIRST_PRUNING_SIZE;
    private long lastChange;
    private long generation;
    private boolean isRead;
    private boolean isUnsaved;
    private boolean isFailing;

    UsageShare(Id id, Path data, Accounts accounts, long clusterId) {
        this.id = id;
        this.files = new UsageFiles(data, "usage-" + id.node() + "-" + id.sinceMillis());
        this.accounts = accounts;
        this.clusterId = clusterId;
    }

    /** Returns whether its files have been read by now. Until then they must not be overwritten. */
    boolean read() {
        if (!isRead) {
            try {
                Optional<Saved> found = files.read();
                generation = found.map(Saved::generation).orElse(0L);
                found.filter(saved -> saved.clusterId() == clusterId)
                        .ifPresent(saved -> saved.totals().forEach(this::raise));
                isRead = true;
            } catch (IOException e) {
                fail(e);
            }
        }
        return isRead;
    }

    /** Takes in another node's rows, and returns whether they are on the disk. */
    boolean keep(List<Totals> received) {
        if (!read()) {
            return false;
        }
        for (Totals totals : received) {
            if (raise(totals)) {
                isUnsaved = true;
            } else if (get(totals.tenant()) instanceof Totals held && totals.isWithin(held) && !held.isWithin(totals)) {
                // The sender may have started from an old copy of its disk, and must hear what it has forgotten.
                put(held);
            }
        }
        if (isUnsaved) {
            save();
        }
        return !isUnsaved;
    }

    /** As {@link #keep}, but it also saves what has only been raised. */
    boolean keepForGood(List<Totals> last) {
        isUnsaved = true;
        return keep(last);
    }

    /** Returns whether that changed anything. */
    boolean raise(Totals totals) {
        Totals held = get(totals.tenant());
        if (held != null && accounts.areOfOneTenant(held, totals)) {
            if (totals.isWithin(held)) {
                return false;
            }
            put(held.max(totals));
        } else if (held == null
                || accounts.isOfPresentTenant(totals)
                || (accounts.isSuperseded(held) && !accounts.isSuperseded(totals))) {
            put(totals);
        } else {
            return false;
        }
        return true;
    }

    /** Of the node's own share. Names that are gone stay forgotten, or an idle node would send them again at every round. */
    void takeCounts() {
        for (Totals totals : accounts.totals()) {
            if (rows.containsKey(totals.tenant()) || !accounts.isGone(totals.tenant())) {
                raise(totals);
            }
        }
        prune();
    }

    private void put(Totals totals) {
        rows.put(totals.tenant(), new Row(totals, ++lastChange));
    }

    /** Forgets the names that are gone each time that the rows have doubled, as the accounts do. */
    private void prune() {
        if (rows.size() >= pruningSize) {
            rows.keySet().removeIf(accounts::isGone);
            pruningSize = Math.max(FIRST_PRUNING_SIZE, 2 * rows.size());
        }
    }

    private void save() {
        prune();
        try {
            files.write(new Saved(++generation, clusterId, id.sinceMillis(), all()));
            isUnsaved = false;
            isFailing = false;
        } catch (IOException e) {
            fail(e);
        }
    }

    private void fail(IOException e) {
        if (!isFailing) {
            LOG.warn("Could not keep a copy of the usage that node {} counted: {}", id.node(), e.toString());
        }
        isFailing = true;
    }

    @Nullable
    Totals get(String tenant) {
        return rows.get(tenant) instanceof Row row ? row.totals() : null;
    }

    List<Totals> all() {
        return rows.values().stream().map(Row::totals).toList();
    }

    long lastChange() {
        return lastChange;
    }

    /** The oldest changes first. */
    List<Row> changedAfter(long change, int most) {
        return rows.values().stream()
                .filter(row -> row.change() > change)
                .sorted(Comparator.comparingLong(Row::change))
                .limit(most)
                .toList();
    }
}
