package quire.broker.engine;

import java.util.concurrent.CompletableFuture;
import quire.broker.recovery.Salvage;
import quire.broker.replica.LocalJournal;
import quire.model.OffsetRange;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Member;
import quire.model.metadata.Topology;
import quire.spi.JournalContext;
import quire.spi.JournalPart;
import quire.spi.ReplicaView;

/** Shows a feature's part only what it may use of its journal. */
record HostedJournalContext(LocalJournal journal, Salvage salvage) implements JournalContext {
    @Override
    public int id() {
        return journal.id();
    }

    @Override
    public JournalRow row() {
        return journal.row();
    }

    @Override
    public Member self() {
        return journal.self();
    }

    @Override
    public Topology topology() {
        return journal.topology();
    }

    @Override
    public ReplicaView replica() {
        return journal.replica();
    }

    @Override
    public void raiseClockTo(long millis) {
        journal.clock().raiseTo(millis);
    }

    @Override
    public long nowMillis() {
        return journal.clock().nowMillis();
    }

    @Override
    public boolean isSetAsideWhole(OffsetRange range) {
        return salvage.isSetAsideWhole(id(), range);
    }

    @Override
    public CompletableFuture<Boolean> prepareMove(long pieceId, JournalPart.Leaving how) {
        return journal.parts().beforeMove(pieceId, how);
    }

    @Override
    public void prepareSeal(long pieceId) {
        journal.parts().beforeSeal(pieceId);
    }
}
