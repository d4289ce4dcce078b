package quire.simulator;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.feature.transactions.protocol.Coordinators;
import quire.feature.transactions.protocol.Decision;
import quire.feature.transactions.state.CoordinatorEntry;
import quire.feature.transactions.state.Grant;
import quire.feature.transactions.state.TransactionRow;
import quire.model.Outcome;
import quire.model.metadata.Route;
import quire.model.metadata.TenantId;
import quire.registry.Features;
import quire.spi.ControlLog;
import quire.spi.Feature;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.NodeContext;
import quire.spi.NodeService;

/** Gives a transactional id the row that tens of thousands of transactions would have left, so that its epochs soon run out. */
record EpochAger(NodeContext node) implements NodeService {
    private static final class LeaderAccess implements JournalPart {
        @Nullable
        ControlLog log;

        @Override
        public void onLeadershipStarted(ControlLog started) {
            log = started;
        }

        @Override
        public void onLeadershipEnded() {
            log = null;
        }
    }

    static List<Feature> besideAllFeatures() {
        return Stream.concat(Features.ALL.stream(), Stream.<Feature>of(EpochAger::new))
                .toList();
    }

    @Override
    public JournalPart createPart(JournalContext journal) {
        return new LeaderAccess();
    }

    /** Does nothing unless this node coordinates the id, and that has no row yet. */
    CompletableFuture<Outcome> age(String transactionalId, long producerId, int epoch) {
        return CompletableFuture.completedFuture(transactionalId)
                .thenComposeAsync(
                        _ -> {
                            if (Coordinators.routeOf(node.cluster().catalog(), transactionalId) instanceof Route shard
                                    && node.part(shard.journal(), LeaderAccess.class) instanceof LeaderAccess leader
                                    && leader.log != null) {
                                int journalEpoch = node.cluster()
                                        .topology()
                                        .journal(shard.journal())
                                        .epoch();
                                var grant = new Grant(
                                        producerId,
                                        epoch,
                                        -1,
                                        Grant.NO_EPOCH,
                                        Grant.Cause.INITIALISED,
                                        1000,
                                        0,
                                        TenantId.FIRST.value(),
                                        journalEpoch);
                                return leader.log.appendControl(new CoordinatorEntry.ReplaceGrant(
                                        transactionalId, TransactionRow.ABSENT, grant, Decision.NONE));
                            }
                            return CompletableFuture.completedFuture(Outcome.NOT_LEADER);
                        },
                        node.engine());
    }
}
