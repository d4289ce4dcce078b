package quire.broker.admission;

import java.util.function.LongSupplier;
import quire.broker.Outcome;
import quire.broker.status.Telemetry;
import quire.partition.TurnedAway;

/** Refuses one journal's writes, and remembers that across epochs so that no producer's later batch overtakes them. */
public final class WriteRefusals {
    private final Telemetry telemetry;
    private final TurnedAway turnedAway;

    public WriteRefusals(LongSupplier nanos, Telemetry telemetry) {
        this.telemetry = telemetry;
        this.turnedAway = new TurnedAway(nanos);
    }

    public void refuse(ProducedBatch write, Outcome outcome) {
        turnedAway.note(write.topic().tenant(), write.pieceId(), write.batch());
        write.refuse(outcome, telemetry);
    }

    TurnedAway turnedAway() {
        return turnedAway;
    }
}
