package quire.controller.placement;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quire.controller.commit.PendingCommit;
import quire.model.metadata.Catalog;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;

/**
 * Finds one commit's new partitions their journals. They are born together, so that a quiet tenant talks to one node: a
 * small topic in one journal, with its tenant's other topics, and a large one in groups on different nodes.
 * They may turn out to be pinned there, so a large topic is divided evenly, and nodes that pinned load has made hot are avoided.
 */
public final class PartitionAssigner {
    /** Each group costs a quiet tenant another connection. */
    private static final int SMALLEST_GROUP = 3;

    private final Catalog catalog;
    private final PendingCommit pending;
    private final JournalPool pool;
    private final int together;
    private final Int2IntOpenHashMap held = new Int2IntOpenHashMap();
    private final Int2IntOpenHashMap led = new Int2IntOpenHashMap();

    /** These take no writes just now, and no partition could move out of one. */
    private final IntSet stalled = new IntOpenHashSet();

    private long partitionCount;

    public PartitionAssigner(Catalog catalog, PendingCommit pending, JournalPool pool) {
        this.catalog = catalog;
        this.pending = pending;
        this.pool = pool;
        this.together = pool.layout().partitionsTogether();
        this.partitionCount = catalog.partitionCount();
        for (JournalRow row : pending.topology().journals()) {
            if (row.kind() == JournalKind.QUIET) {
                count(row, catalog.partitionsWithHome(row.id()));
                if (!row.hasLeader() || pending.topology().inSyncNodes(row).size() < JournalRow.MIN_COPIES) {
                    stalled.add(row.id());
                }
            }
        }
    }

    /** @param siblings the tenant's topics, the newest first. Only a few are read. */
    public Topic grow(Topic topic, int partitions, Stream<Topic> siblings) {
        int had = topic.partitionCount();
        int[] journals = new int[partitions];
        Arrays.setAll(journals, index -> index < had ? topic.birthJournal(index) : JournalRow.NOBODY);
        partitionCount += partitions - had;
        pool.replenish(pending, partitionCount);
        if (topic.name().equals(Topic.GROUPS)) {
            pool.addGroupJournals(pending, partitions);
            List<JournalRow> own = journalsOf(JournalKind.GROUPS);
            if (own.isEmpty()) {
                spread(journals, had, partitions - had);
            } else {
                IntStream.range(had, partitions)
                        .forEach(shard ->
                                journals[shard] = own.get(shard % own.size()).id());
            }
            return topic.withJournals(journals);
        }
        int home = had > 0 ? homeWithRoom(topic, partitions - had) : tenantsHome(topic, partitions, siblings);
        if (home != JournalRow.NOBODY
                && !stalled.contains(home)
                && !pool.isCrowded(pending.topology().journal(home))) {
            place(journals, had, partitions, pending.topology().journal(home));
        } else {
            spread(journals, had, groupsFor(partitions - had));
        }
        return topic.withJournals(journals);
    }

    /** That of the topic's last group of partitions, if so many more fit in it. */
    private int homeWithRoom(Topic topic, int added) {
        int last = topic.partitionCount() - 1;
        int home = homeOf(topic, last);
        long group = IntStream.rangeClosed(0, Math.min(last, together))
                .takeWhile(back -> homeOf(topic, last - back) == home)
                .count();
        return group + added <= together ? home : JournalRow.NOBODY;
    }

    /** Where the tenant's newest small topic lives. Topics that name no tenant have nothing to do with each other. */
    private int tenantsHome(Topic topic, int partitions, Stream<Topic> siblings) {
        if (partitions > together || topic.tenant().equals(Topic.DEFAULT_TENANT)) {
            return JournalRow.NOBODY;
        }
        // Beyond this its topics begin another home, or one tenant could fill a journal.
        int most = together * together;
        List<Topic> small = siblings.limit(most + 1L)
                .filter(other -> other.partitionCount() > 0 && other.partitionCount() <= together)
                .toList();
        if (small.isEmpty()) {
            return JournalRow.NOBODY;
        }
        int home = homeOf(small.getFirst(), 0);
        int there = small.stream()
                .filter(other -> homeOf(other, 0) == home)
                .mapToInt(Topic::partitionCount)
                .sum();
        return there + partitions <= most ? home : JournalRow.NOBODY;
    }

    private int homeOf(Topic topic, int index) {
        return catalog.routeOf(topic, index).home();
    }

    /** Whoever asks for many partitions expects much traffic. So they go to more leaders, and to each equally often if they go round. */
    private int groupsFor(int partitions) {
        int fewest = Math.ceilDiv(partitions, together);
        int leaders = (int) journalsOf(JournalKind.QUIET).stream()
                .mapToInt(JournalRow::preferredLeader)
                .distinct()
                .count();
        int most = Math.ceilDiv(partitions, Math.min(together, SMALLEST_GROUP));
        return fewest <= 1 ? fewest : Math.min(most, Math.ceilDiv(fewest, leaders) * leaders);
    }

    /** In groups of equal size, to the emptiest journals, and to each leader once before any twice. */
    private void spread(int[] journals, int from, int groupCount) {
        List<JournalRow> quiet = journalsOf(JournalKind.QUIET);
        Int2IntOpenHashMap turns = new Int2IntOpenHashMap();
        int next = from;
        for (int groups = groupCount; groups > 0; groups--) {
            JournalRow row = emptiest(quiet, turns);
            int end = next + Math.ceilDiv(journals.length - next, groups);
            place(journals, next, end, row);
            turns.addTo(row.preferredLeader(), 1);
            next = end;
        }
    }

    private JournalRow emptiest(List<JournalRow> rows, Int2IntOpenHashMap turns) {
        return Collections.min(rows, (one, other) -> compare(one, other, turns));
    }

    private int compare(JournalRow one, JournalRow other, Int2IntOpenHashMap turns) {
        if (stalled.contains(one.id()) != stalled.contains(other.id())) {
            return stalled.contains(one.id()) ? 1 : -1;
        }
        int order = turns.get(one.preferredLeader()) - turns.get(other.preferredLeader());
        if (order == 0) {
            order = fullness(one) - fullness(other);
        }
        return order != 0 ? order : led.get(one.preferredLeader()) - led.get(other.preferredLeader());
    }

    /** A crowded node is passed over only for so long, or topics that are created in bulk would all go to the others. */
    private int fullness(JournalRow row) {
        int partitions = held.get(row.id());
        return pool.isCrowded(row) ? partitions + partitions / 8 + together : partitions;
    }

    private void place(int[] journals, int from, int to, JournalRow row) {
        Arrays.fill(journals, from, to, row.id());
        count(row, to - from);
    }

    private void count(JournalRow row, int partitions) {
        held.addTo(row.id(), partitions);
        led.addTo(row.preferredLeader(), partitions);
    }

    private List<JournalRow> journalsOf(JournalKind kind) {
        return pending.topology().journals().stream()
                .filter(row -> row.kind() == kind)
                .toList();
    }
}
