package quire.broker.engine;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quire.broker.Broker;
import quire.broker.ReadableJournal;
import quire.broker.journal.HostedJournal;
import quire.broker.journal.HostedJournals;
import quire.broker.read.FollowerView;
import quire.broker.read.PartitionReads;
import quire.broker.replica.LeaderLog;
import quire.model.PieceIds;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.protocol.FollowerReadMessage.AskReadPoint;
import quire.protocol.FollowerReadMessage.ReadPoint;
import quire.spi.Inbox;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.NodeService;
import quire.storage.Replica;

/**
 * The journals that this node follows in sync. Consumers may read the hot ones here, if the node has a rack.
 * It also answers the followers of the journals that this node leads.
 */
final class FollowedJournals implements NodeService {
    private final NodeContext node;
    private final HostedJournals journals;
    private final Function<Replica, PartitionReads> readsOf;
    private final Broker.Listener listeners;
    private final Map<Integer, FollowerView> views = new ConcurrentHashMap<>();

    FollowedJournals(
            NodeContext node,
            HostedJournals journals,
            Function<Replica, PartitionReads> readsOf,
            Broker.Listener listeners) {
        this.node = node;
        this.journals = journals;
        this.readsOf = readsOf;
        this.listeners = listeners;
    }

    /** Any thread may call it. */
    @Nullable
    ReadableJournal forConsumers(int journal) {
        return !node.config().rack().isEmpty()
                        && get(journal) instanceof ReadableJournal view
                        && node.cluster().topology().isHot(journal)
                ? view
                : null;
    }

    /** Any thread may call it. */
    @Nullable
    ReadableJournal get(int journal) {
        return views.get(journal);
    }

    @Override
    public void onMetadata() {
        for (int id : views.keySet()) {
            if (views.get(id) instanceof FollowerView view) {
                if (view.isStillFollowing() && isReadable(journals.get(id))) {
                    view.answerIfReached();
                } else {
                    views.remove(id);
                    view.end();
                }
            }
        }
        for (HostedJournal hosted : journals.all()) {
            if (isReadable(hosted)) {
                views.computeIfAbsent(
                        hosted.id(),
                        id -> new FollowerView(
                                hosted.local(),
                                readsOf.apply(hosted.local().replica()),
                                node,
                                () -> listeners.followingChanged(id)));
            }
        }
    }

    private boolean isReadable(@Nullable HostedJournal hosted) {
        return hosted != null
                && hosted.roles().following() != null
                && hosted.row().inSync().contains(node.config().self())
                && !node.cluster().audit().routesInDoubt();
    }

    @Override
    public void tick() {
        views.values().forEach(FollowerView::tick);
    }

    @Override
    public JournalPart createPart(JournalContext journal) {
        return new ReadersNews(journal.id());
    }

    private final class ReadersNews implements JournalPart {
        private final int journal;

        ReadersNews(int journal) {
            this.journal = journal;
        }

        @Override
        public void onApplied(Entry entry) {
            if (views.get(journal) instanceof FollowerView view) {
                view.answerIfReached();
                if (view.hasReaders()) {
                    announce(entry.payload());
                }
            }
        }

        private void announce(Payload applied) {
            if (!(applied instanceof Payload.Batch batch)) {
                listeners.followingChanged(journal);
            } else if (!PieceIds.isAnnex(batch.partitionId())) {
                listeners.committed(PieceIds.partitionOf(batch.partitionId()));
            }
        }

        @Override
        public void onRoutedAway(Route route, boolean isLeading) {
            if (views.get(journal) instanceof FollowerView view && view.hasReaders()) {
                // Readers see the route only once the whole commit has been applied.
                node.engine().execute(() -> listeners.followingChanged(journal));
            }
        }
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(AskReadPoint.class, this::answer);
    }

    /** The figures are taken first, so the round that confirms them also carries that commit to the follower. */
    private void answer(Member follower, AskReadPoint question) {
        if (journals.get(question.journal()) instanceof HostedJournal hosted
                && hosted.roles().leaderLog() instanceof LeaderLog log
                && log.epoch() == question.epoch()
                && log.isServing()
                && !node.cluster().audit().routesInDoubt()) {
            long committedEnd = hosted.local().replica().committedEnd();
            long version = node.cluster().version();
            log.leader().noteReadersAt(follower.node());
            log.confirm()
                    .thenAccept(leads -> node.network()
                            .send(follower.node(), new ReadPoint(question.id(), leads, committedEnd, version)));
        } else {
            node.network().send(follower.node(), new ReadPoint(question.id(), false, 0, 0));
        }
    }
}
