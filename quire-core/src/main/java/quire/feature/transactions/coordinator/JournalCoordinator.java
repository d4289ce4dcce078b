package quire.feature.transactions.coordinator;

import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.transactions.coordinator.TransactionDesk.Answer;
import quire.feature.transactions.coordinator.TransactionRules.Enlistment;
import quire.feature.transactions.protocol.Coordinators;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.protocol.Ruling;
import quire.feature.transactions.protocol.TransactionMessage.AskDecision;
import quire.feature.transactions.protocol.TransactionMessage.DecisionTold;
import quire.feature.transactions.protocol.TransactionMessage.Enlist;
import quire.feature.transactions.protocol.TransactionMessage.Enlisted;
import quire.feature.transactions.state.CoordinatorEntry;
import quire.feature.transactions.state.TransactionRow;
import quire.model.JournalMessage;
import quire.model.WatchedFuture;
import quire.model.entry.Entry;
import quire.model.metadata.Member;
import quire.model.metadata.Route;
import quire.spi.ControlLog;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;

/** Keeps an {@link ActiveCoordinator} while this node leads the journal, and brings it the questions of partitions' leaders. */
final class JournalCoordinator implements JournalPart {
    static final Enlisted UNANSWERED = new Enlisted(0, Ruling.NOT_COORDINATOR, 0, 0, Decision.NONE);

    private final NodeContext node;
    private final JournalContext journal;
    private final EndingConnections connections;
    private @Nullable ControlLog log;
    private @Nullable ActiveCoordinator active;

    JournalCoordinator(NodeContext node, JournalContext journal, EndingConnections connections) {
        this.node = node;
        this.journal = journal;
        this.connections = connections;
    }

    static Stream<ActiveCoordinator> allActiveOn(NodeContext node) {
        return node.parts(JournalCoordinator.class).stream().flatMap(part -> Stream.ofNullable(part.active));
    }

    /** Null until the state has all that earlier leaders committed. */
    static @Nullable ActiveCoordinator activeIn(int journal, NodeContext node) {
        return node.part(journal, JournalCoordinator.class) instanceof JournalCoordinator part ? part.active() : null;
    }

    static CompletableFuture<Answer> serve(
            NodeContext node, String transactionalId, ActiveCoordinator.Request request) {
        return Coordinators.routeOf(node.cluster().catalog(), transactionalId) instanceof Route shard
                        && activeIn(shard.journal(), node) instanceof ActiveCoordinator coordinator
                ? coordinator.serve(transactionalId, shard, request)
                : ActiveCoordinator.refuse(Ruling.NOT_COORDINATOR);
    }

    private @Nullable ActiveCoordinator active() {
        if (active == null && log != null && log.isOpen()) {
            active = new ActiveCoordinator(node, journal, log);
        }
        return active;
    }

    @Override
    public void onLeadershipStarted(ControlLog started) {
        log = started;
    }

    @Override
    public void onLeadershipEnded() {
        ActiveCoordinator ended = active;
        log = null;
        active = null;
        if (ended != null) {
            ended.openTransactions().forEach(connections::noteLeftOpen);
            ended.stop();
        }
    }

    @Override
    public void onApplied(Entry entry) {
        if (active != null && entry.payload() instanceof CoordinatorEntry.ReplaceGrant change) {
            active.onChanged(change.transactionalId());
        }
    }

    @Override
    public void tick(@Nullable ControlLog ledLog) {
        if (active() instanceof ActiveCoordinator coordinator) {
            coordinator.tick();
        }
    }

    @Override
    public boolean hasRunningWaits() {
        return active != null && active.openTransactions().findAny().isPresent();
    }

    @Override
    public void receive(Member from, JournalMessage message, @Nullable ControlLog ledLog) {
        if (message instanceof Enlist request) {
            var _ = enlist(request).thenAccept(reply -> node.network().send(from.node(), reply));
        } else if (message instanceof AskDecision question) {
            var _ = decide(question)
                    .thenAccept(
                            decision -> node.network().send(from.node(), new DecisionTold(question.id(), decision)));
        }
    }

    private CompletableFuture<Enlisted> enlist(Enlist request) {
        Enlistment how = request.adds() ? Enlistment.AT_FIRST_WRITE : Enlistment.CHECK;
        return serve(
                        node,
                        request.producer().transactionalId(),
                        (rules, row) -> rules.enlist(row, request.producer(), how, request.partitionIds()))
                .thenApply(answer -> answer.row() instanceof TransactionRow row
                        ? new Enlisted(
                                request.id(),
                                Ruling.GRANTED,
                                row.serial(),
                                (int) Math.max(0, row.grant().timeoutMillis() - answer.ageMillis()),
                                row.latest().decision())
                        : new Enlisted(request.id(), answer.ruling(), 0, 0, Decision.NONE));
    }

    private CompletableFuture<Decision> decide(AskDecision question) {
        return active() instanceof ActiveCoordinator coordinator
                ? coordinator.decisionOf(question.producer(), question.serial())
                : WatchedFuture.completedFuture(Decision.NONE);
    }
}
