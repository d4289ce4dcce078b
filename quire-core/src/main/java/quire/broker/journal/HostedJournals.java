package quire.broker.journal;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.broker.recovery.QuarantinedReplicas;
import quire.broker.scheduling.SendScheduler;
import quire.model.JournalMessage;
import quire.model.OffsetRange;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.metadata.AbsentReplica;
import quire.model.metadata.Catalog;
import quire.model.metadata.CommitFloor;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Route;
import quire.model.metadata.Topic;
import quire.model.metadata.Topology;
import quire.protocol.ControlMessage;
import quire.protocol.CopyMessage;
import quire.protocol.ReplicationMessage;
import quire.spi.EngineConfig;
import quire.spi.Inbox;
import quire.spi.NodeService;
import quire.storage.Replica;
import quire.storage.Store;

/** The replicas on this node, kept in line with the controller's table. */
public final class HostedJournals implements Store.Listener, NodeService {
    private static final Logger LOG = LoggerFactory.getLogger(HostedJournals.class);

    private final int self;
    private final int partitionsPerTurn;
    private final Store store;
    private final QuarantinedReplicas quarantined;
    private final Catalog catalog;
    private final Function<JournalRow, HostedJournal> factory;
    private final WriteDispatcher writes;
    private final SendScheduler scheduler;
    private final Consumer<String> stopNode;
    private final Int2ObjectOpenHashMap<HostedJournal> hosted = new Int2ObjectOpenHashMap<>();
    /** The store looks for holes as soon as it opens, which is before the node has registered and can repair them. */
    private final Map<Integer, Set<OffsetRange>> earlyDamage = new HashMap<>();

    private boolean hasMoreToHost;

    public HostedJournals(
            EngineConfig config,
            Store store,
            QuarantinedReplicas quarantined,
            Catalog catalog,
            Function<JournalRow, HostedJournal> factory,
            WriteDispatcher writes,
            SendScheduler scheduler,
            Consumer<String> stopNode) {
        this.self = config.self().node();
        this.partitionsPerTurn = config.partitionsPerTurn();
        this.store = store;
        this.quarantined = quarantined;
        this.catalog = catalog;
        this.factory = factory;
        this.writes = writes;
        this.scheduler = scheduler;
        this.stopNode = stopNode;
    }

    @Nullable
    public HostedJournal get(int journal) {
        return hosted.get(journal);
    }

    public Collection<HostedJournal> all() {
        return hosted.values();
    }

    /** Only for a node that is registered, whose table is then newer than its disk. */
    public void align(Topology topology, int era) {
        quarantined.resumeShelved();
        hasMoreToHost = false;
        long newPartitions = 0;
        Set<Integer> onDisk = Set.copyOf(store.journals());
        // Such a journal was made in a history whose loss an operator has accepted.
        store.journals().stream().filter(id -> id >= topology.journals().size()).forEach(this::giveUp);
        for (JournalRow row : topology.journals()) {
            boolean belongsHere = row.replicas().contains(self);
            if (onDisk.contains(row.id()) && !quarantined.contains(row.id())) {
                // A log from before the metadata was lost may never have been compared with the chosen one.
                if (predatesLoss(row) || (!belongsHere && lastEpochOf(row) < era) || wasReplacedUnseen(row)) {
                    giveUp(row.id());
                } else if (!belongsHere) {
                    drop(row.id());
                } else {
                    setAsideUnheardTail(row);
                }
            }
            HostedJournal journal = hosted.get(row.id());
            if (journal != null) {
                journal.onMetadata(row);
            } else if (belongsHere && !quarantined.contains(row.id())) {
                // Features go through all of a new replica's partitions.
                if (newPartitions >= partitionsPerTurn) {
                    hasMoreToHost = true;
                    continue;
                }
                journal = factory.apply(row);
                newPartitions += store.replica(row.id()).state().partitionCount();
                hosted.put(row.id(), journal);
                journal.roles().takeRole();
                earlyDamage.getOrDefault(row.id(), Set.of()).forEach(journal::onDamaged);
            }
        }
        if (!hasMoreToHost) {
            earlyDamage.clear();
        }
    }

    /** Whether {@link #align} has left some replicas for its next call. */
    public boolean hasMoreToHost() {
        return hasMoreToHost;
    }

    @Override
    public List<String> reasonsNotReady() {
        return hasMoreToHost ? List.of("going through its replicas' partitions") : List.of();
    }

    /**
     * After an operator has accepted loss, only the chosen log is true. The others start again from it, and so does an old
     * copy of any disk that turns up later.
     */
    private boolean predatesLoss(JournalRow row) {
        HostedJournal journal = hosted.get(row.id());
        if (row.lossEpoch() == 0 || (journal != null && journal.row().lossEpoch() == row.lossEpoch())) {
            return false;
        }
        return !row.isChosenAfterLoss(self) && lastEpochOf(row) < row.lossEpoch();
    }

    /** Even if it has been given the journal again, it may have begun to set the log aside, and taken all of it for committed. */
    private boolean wasReplacedUnseen(JournalRow row) {
        return !(row.replicas().contains(self) && hosted.containsKey(row.id()))
                && row.hasReplacedUnseen(
                        self,
                        new CommitFloor(
                                lastEpochOf(row), store.replica(row.id()).end()));
    }

    /** It can't tell whether its last entries were acknowledged. If they were, it may have the only copy. */
    private void setAsideUnheardTail(JournalRow row) {
        for (AbsentReplica away : row.absentees()) {
            boolean hasFollowedSince = hosted.get(row.id()) instanceof HostedJournal journal
                    && journal.row().epoch() > away.epoch();
            var end = new CommitFloor(lastEpochOf(row), store.replica(row.id()).end());
            if (away.node() == self
                    && !hasFollowedSince
                    && away.goesFurther(end)
                    && quarantined.addTail(
                            row.id(),
                            end.epoch() == away.chosen().epoch() ? away.chosen().end() : 0)) {
                leave(row.id());
            }
        }
    }

    private int lastEpochOf(JournalRow row) {
        Replica replica = store.replica(row.id());
        return replica.epochBefore(replica.end());
    }

    private void giveUp(int id) {
        leave(id);
        quarantined.add(id);
    }

    private void drop(int id) {
        leave(id);
        LOG.info("Dropping this node's replica of journal {}", id);
        store.drop(id);
    }

    private void leave(int id) {
        earlyDamage.remove(id);
        HostedJournal journal = hosted.remove(id);
        if (journal != null) {
            journal.roles().leaveRole();
        }
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(
                ReplicationMessage.class,
                (from, message) -> withJournal(
                        message.journal(), journal -> journal.roles().receive(from, message)));
        inbox.on(
                CopyMessage.class,
                (from, message) -> withJournal(message.journal(), journal -> journal.receive(from, message)));
        inbox.on(
                JournalMessage.class,
                (from, message) -> withJournal(message.journal(), journal -> journal.receive(from, message)));
        inbox.on(
                ControlMessage.Yield.class,
                (_, request) -> withJournal(
                        request.journal(), journal -> journal.roles().onYield(request)));
    }

    private void withJournal(int id, Consumer<HostedJournal> action) {
        HostedJournal journal = hosted.get(id);
        if (journal != null) {
            action.accept(journal);
        }
    }

    @Override
    public void splitTick(Consumer<Runnable> pieces) {
        hosted.keySet().forEach((int id) -> pieces.accept(() -> withJournal(id, HostedJournal::tick)));
    }

    public void leaveAll() {
        hosted.values().forEach(journal -> journal.roles().leaveRole());
        hosted.clear();
    }

    /** The partitions that have been routed to journals led here, and whose pieces aren't open yet. */
    public List<Route> arriving() {
        return all().stream()
                .filter(journal -> journal.roles().leading() != null)
                .flatMap(journal -> journal.moves().arriving().stream())
                .toList();
    }

    @Override
    public void routeChanged(Route route) {
        if (hosted.get(route.journal()) instanceof HostedJournal target) {
            target.parts().onRoutedHere(route);
            target.roles().settleSoon();
        }
        if (hosted.get(route.from()) instanceof HostedJournal source) {
            if (catalog.topicOfPartition(route.partitionId()) instanceof Topic topic) {
                writes.takeBack(route.partitionId(), source.roles().withdraw(topic.tenant(), route.partitionId()));
            }
            source.parts().onRoutedAway(route, source.roles().leading() != null);
            source.roles().settleSoon();
        }
    }

    @Override
    public void flushed(int id) {
        HostedJournal journal = hosted.get(id);
        if (journal != null) {
            journal.roles().onFlushed();
        }
        scheduler.schedule();
    }

    @Override
    public void applied(int id, Entry entry) {
        HostedJournal journal = hosted.get(id);
        if (journal != null) {
            journal.onApplied(entry);
        }
        // A replica that was behind may have held the deleted topic's batches through the last sweep, or a restart.
        if (entry.payload() instanceof Payload.DeletePartitions(var ids)
                && ids.stream().anyMatch(this::isOfDeletedTopic)) {
            eraseDeletedTopics(true);
        }
    }

    public void eraseDeletedTopics(boolean evenIfSeen) {
        store.erase(catalog.deletions(), this::isOfDeletedTopic, evenIfSeen);
    }

    private boolean isOfDeletedTopic(long pieceId) {
        long number = Topic.numberOf(pieceId);
        return catalog.isDeleted(number) && !catalog.isForgotten(number);
    }

    @Override
    public void damaged(int id, OffsetRange range) {
        HostedJournal journal = hosted.get(id);
        if (journal != null) {
            journal.onDamaged(range);
        } else {
            earlyDamage.computeIfAbsent(id, _ -> new LinkedHashSet<>()).add(range);
        }
    }

    @Override
    public void failed(IOException cause) {
        stopNode.accept("the disk failed, or a file couldn't be opened (" + cause.getMessage()
                + "); check that, then start the node again and it will catch up");
    }
}
