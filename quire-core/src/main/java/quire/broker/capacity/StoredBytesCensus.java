package quire.broker.capacity;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import quire.model.JournalRow;
import quire.model.Network;
import quire.model.Ticks;
import quire.model.Topology;
import quire.protocol.StoredBytesMessage;
import quire.protocol.StoredBytesMessage.StoredBytes;
import quire.protocol.StoredBytesMessage.TenantJournals;
import quire.protocol.StoredBytesMessage.WantStoredBytes;

/**
 * Asks other journals' leaders what a tenant stores there, and answers the same from them. A journal that doesn't answer
 * in time counts as empty, so a fault can let a tenant store more than its limit, but can never refuse one within it.
 */
public final class StoredBytesCensus {
    private static final int TENANTS_PER_QUESTION = 500;
    private static final int PATIENCE_TICKS = Ticks.ofMillis(600);

    /** One tenant's sum over the nodes that were asked. */
    private static final class Tally {
        final LongConsumer done;
        int awaited;
        long bytes;

        Tally(int awaited, LongConsumer done) {
            this.awaited = awaited;
            this.done = done;
        }

        void add(long more) {
            bytes += more;
            if (--awaited == 0) {
                done.accept(bytes);
            }
        }
    }

    private record Question(List<TenantJournals> tenants, List<Tally> tallies, long tick) {}

    private final TenantBytes local;
    private final Supplier<Topology> topology;
    private final Network network;
    private final LongSupplier requestIds;
    private final Map<Integer, Question> unsentByNode = new TreeMap<>();
    private final Map<Long, Question> unanswered = new LinkedHashMap<>();
    private long tick;

    public StoredBytesCensus(TenantBytes local, Supplier<Topology> topology, Network network, LongSupplier requestIds) {
        this.local = local;
        this.topology = topology;
        this.network = network;
        this.requestIds = requestIds;
    }

    /** Calls {@code done} exactly once: at once if there is nobody to ask, and within a second otherwise. */
    void count(String tenant, IntSet journals, LongConsumer done) {
        Map<Integer, List<Integer>> byLeader = new HashMap<>();
        for (int journal : journals) {
            JournalRow row = topology.get().journal(journal);
            if (row.hasLeader()) {
                byLeader.computeIfAbsent(row.leader(), _ -> new ArrayList<>()).add(journal);
            }
        }
        Tally tally = new Tally(byLeader.size() + 1, done);
        byLeader.forEach((node, led) -> {
            Question question =
                    unsentByNode.computeIfAbsent(node, _ -> new Question(new ArrayList<>(), new ArrayList<>(), tick));
            question.tenants().add(new TenantJournals(tenant, led));
            question.tallies().add(tally);
            if (question.tenants().size() == TENANTS_PER_QUESTION) {
                send(node, question);
                unsentByNode.remove(node);
            }
        });
        tally.add(0);
    }

    /** Questions wait for the tick, so that however many tenants write, each node gets few. */
    public void tick() {
        tick++;
        for (var questions = unanswered.values().iterator(); questions.hasNext(); ) {
            Question question = questions.next();
            if (tick - question.tick() > PATIENCE_TICKS) {
                questions.remove();
                question.tallies().forEach(tally -> tally.add(0));
            }
        }
        unsentByNode.forEach(this::send);
        unsentByNode.clear();
    }

    private void send(int node, Question question) {
        long id = requestIds.getAsLong();
        unanswered.put(id, question);
        network.send(node, new WantStoredBytes(id, question.tenants()));
    }

    public void receive(int from, StoredBytesMessage message) {
        switch (message) {
            case WantStoredBytes(long id, var tenants) ->
                network.send(
                        from,
                        new StoredBytes(id, tenants.stream().map(this::bytesOf).toList()));
            case StoredBytes(long id, var bytes) -> {
                if (unanswered.remove(id) instanceof Question question) {
                    for (int i = 0; i < question.tallies().size(); i++) {
                        question.tallies().get(i).add(i < bytes.size() ? bytes.get(i) : 0);
                    }
                }
            }
        }
    }

    private long bytesOf(TenantJournals asked) {
        return local.count(asked.tenant(), new IntOpenHashSet(asked.journals())).bytes();
    }
}
