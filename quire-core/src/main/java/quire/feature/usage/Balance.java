package quire.feature.usage;

import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * What one journal has on one payer.
 *
 * @param number stands for the payer in that journal's {@link LedgerHour}s
 * @param storedBytes in the payer's pieces that lie in this journal, in both tiers
 */
public record Balance(int number, Payer payer, Traffic traffic, long storedBytes) {
    Charge toCharge() {
        return new Charge(payer, traffic);
    }

    void write(ByteWriter out) {
        out.int32(number)
                .struct(payer, Payer::write)
                .struct(traffic, Traffic::write)
                .int64(storedBytes);
    }

    static Balance read(ByteReader in) {
        return new Balance(in.int32(), in.struct(Payer::read), in.struct(Traffic::read), in.int64());
    }
}
