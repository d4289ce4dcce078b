package quire.broker.write;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import quire.broker.AppendResult;
import quire.broker.status.Telemetry;
import quire.model.Outcome;

/**
 * The writes that an ended leadership left unanswered, and those that have come behind them. Its successor may commit
 * the ones that were appended, so a refusal would have a producer without sequence numbers store them twice. They hold
 * their tenants' request memory, which bounds them.
 */
public final class UndecidedWrites {

    private final Telemetry telemetry;
    private final ArrayDeque<InFlightWrites.Appended> inDoubt = new ArrayDeque<>();
    private final List<ProducedBatch> behind = new ArrayList<>();
    private int epochInDoubt;

    public UndecidedWrites(Telemetry telemetry) {
        this.telemetry = telemetry;
    }

    /** All that are in doubt are of one epoch, since every later write waits behind them. */
    void addAppended(InFlightWrites.Appended appended, int epoch) {
        inDoubt.add(appended);
        epochInDoubt = epoch;
    }

    public void addBehind(ProducedBatch write) {
        behind.add(write);
    }

    public boolean isAnyInDoubt() {
        return !inDoubt.isEmpty();
    }

    public int epochInDoubt() {
        return epochInDoubt;
    }

    /** @param keptEnd that epoch's entries before this are committed, and the rest never will be */
    public void decide(int epoch, long keptEnd, long nowNanos) {
        while (isAnyInDoubt() && epochInDoubt == epoch) {
            if (inDoubt.getFirst().end() > keptEnd) {
                takeInDoubt(_ -> true).forEach(write -> write.refuse(AppendResult.DISCARDED, telemetry));
                refuseAll();
                return;
            }
            InFlightWrites.Appended stored = inDoubt.remove();
            ProducedBatch write = stored.write();
            telemetry.acknowledged(
                    write.topic().tenant(), write.batch(), stored.kind(), nowNanos - write.arrivedNanos());
            write.done().accept(new AppendResult(Outcome.OK, stored.baseOffset(), -1));
        }
    }

    public void refuseTimedOut(long nowNanos) {
        if (isAnyInDoubt()) {
            Predicate<ProducedBatch> isOverdue = ProducedBatch.andThoseBehind(write -> write.hasTimedOut(nowNanos));
            takeInDoubt(isOverdue).forEach(write -> write.refuse(Outcome.TIMED_OUT, telemetry));
            takeBehind(isOverdue).forEach(write -> write.refuse(Outcome.UNAVAILABLE, telemetry));
        }
    }

    public void refuseAll() {
        takeInDoubt(_ -> true).forEach(write -> write.refuse(Outcome.NOT_LEADER, telemetry));
        takeBehind(_ -> true).forEach(write -> write.refuse(Outcome.NOT_LEADER, telemetry));
    }

    private List<ProducedBatch> takeInDoubt(Predicate<ProducedBatch> isWanted) {
        List<ProducedBatch> taken = new ArrayList<>();
        inDoubt.removeIf(one -> isWanted.test(one.write()) && taken.add(one.write()));
        return taken;
    }

    /** Gives up, in order, some of those that were never appended. */
    public List<ProducedBatch> takeBehind(Predicate<ProducedBatch> isWanted) {
        List<ProducedBatch> taken = new ArrayList<>();
        behind.removeIf(write -> isWanted.test(write) && taken.add(write));
        return taken;
    }
}
