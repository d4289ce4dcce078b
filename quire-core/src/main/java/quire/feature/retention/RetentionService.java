package quire.feature.retention;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import quire.model.PassBudget;
import quire.model.metadata.Tenant;
import quire.model.metadata.Topic;
import quire.spi.Inbox;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.NodeService;

/** Gives each replica its {@link Retention}, and tells that when a topic's limits may have changed. */
final class RetentionService implements NodeService {
    private static final int RESCHEDULED_PER_TICK = 50_000;

    private final NodeContext node;
    private final TrimRelay relay;
    private final TrimSearches searches;
    private final LimitCheck limitCheck;
    private final PassBudget passes = new PassBudget(RESCHEDULED_PER_TICK);
    private final SequencedSet<RetentionSchedule> outdated = new LinkedHashSet<>();

    RetentionService(NodeContext node) {
        this.node = node;
        this.relay = new TrimRelay(node.config().self().node(), node.network(), node.cluster()::topology);
        this.searches = new TrimSearches(node.network(), node.maintenance(), node.engine());
        this.limitCheck = new LimitCheck(node.cluster().catalog(), node.barrier());
    }

    @Override
    public JournalPart createPart(JournalContext journal) {
        return new Retention(node, journal, relay, searches, limitCheck);
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(TrimMessage.class, (from, message) -> relay.receive(from.node(), message));
    }

    @Override
    public void tick() {
        relay.tick();
        limitCheck.tick();
        passes.tick();
        rescheduleSome();
    }

    private void rescheduleSome() {
        while (!outdated.isEmpty() && passes.tryBegin(outdated.getFirst().pieces())) {
            outdated.removeFirst().rescheduleAll();
        }
    }

    @Override
    public void topicChanged(@Nullable Topic before, @Nullable Topic after) {
        if (before != null && (after == null || !after.settings().equals(before.settings()))) {
            reconsider(before);
        }
    }

    /** A change of the default visits every partition here, once, since any of them may now be due sooner. */
    @Override
    public void retentionCapChanged(String tenant) {
        if (tenant.equals(Tenant.DEFAULTS)) {
            node.parts(Retention.class).forEach(journal -> outdated.add(journal.schedule()));
            rescheduleSome();
        } else {
            node.cluster().catalog().topicsOf(tenant).forEach(this::reconsider);
        }
    }

    /** It needs no routes, which say nothing of sealed pieces, and are gone if the deletion came in a snapshot. */
    private void reconsider(Topic topic) {
        for (int index = 0; index < topic.partitionCount(); index++) {
            if (node.part(topic.birthJournal(index), Retention.class) instanceof Retention journal) {
                journal.schedule().reconsider(topic.partitionId(index));
            }
        }
        List<Retention> all = node.parts(Retention.class);
        topic.numbers()
                .forEach(number -> all.forEach(journal -> journal.schedule().reconsiderLaterPieces(number)));
    }
}
