package quire.feature.quotas;

import java.util.List;
import quire.model.Message;
import quire.model.PeerReply;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Since;
import quire.spi.MessageFamily;

/** What nodes tell each other of tenants' use of their quotas. */
public sealed interface QuotaMessage extends Message {
    @Override
    default Lane lane() {
        return Lane.CONTROL;
    }

    /**
     * What a tenant has spent of one rate on the sender, in so many milliseconds.
     *
     * @param quota its code, which a keeper needn't know
     * @param limit as the sender's catalog has it
     * @param wantsMore whether the tenant is held back there, or is about to be
     */
    record RateUse(String tenant, int quota, long limit, long amount, long millis, boolean wantsMore, int debtMillis) {
        void write(ByteWriter out) {
            out.string(tenant)
                    .int32(quota)
                    .int64(limit)
                    .int64(amount)
                    .int64(millis)
                    .bool(wantsMore)
                    .int32(debtMillis);
        }

        static RateUse read(ByteReader in) {
            return new RateUse(in.string(), in.int32(), in.int64(), in.int64(), in.int64(), in.bool(), in.int32());
        }
    }

    /** @param repayMillis how long the tenant may need to repay its excess. The share stands for that long, even unused. */
    record RateShare(long perSecond, long repayMillis) {
        void write(ByteWriter out) {
            out.int64(perSecond).int64(repayMillis);
        }

        static RateShare read(ByteReader in) {
            return new RateShare(in.int64(), in.int64());
        }
    }

    record JournalEpoch(int journal, int epoch) {
        void write(ByteWriter out) {
            out.int32(journal).int32(epoch);
        }

        static JournalEpoch read(ByteReader in) {
            return new JournalEpoch(in.int32(), in.int32());
        }
    }

    /** What a tenant holds in one journal, as the leader of one epoch has it. */
    record JournalFigure(JournalEpoch source, Held held) {
        void write(ByteWriter out) {
            out.struct(source, JournalEpoch::write).struct(held, Held::write);
        }

        static JournalFigure read(ByteReader in) {
            return new JournalFigure(in.struct(JournalEpoch::read), in.struct(Held::read));
        }
    }

    /**
     * @param held all that the tenant holds on the sender. An announcement has nothing here once it has figures.
     * @param figures of each journal that the sender leads, and the last ones of those that no leader has loaded
     */
    record TenantHolding(String tenant, Held held, @Since(3) List<JournalFigure> figures) {
        void write(ByteWriter out) {
            out.string(tenant).struct(held, Held::write).structs(figures, JournalFigure::write);
        }

        static TenantHolding read(ByteReader in) {
            return new TenantHolding(in.string(), in.struct(Held::read), in.structs(JournalFigure::read));
        }
    }

    record ReportRates(long id, List<RateUse> uses) implements QuotaMessage {}

    /** @param shares one for each use, in their order */
    record RatesShared(long id, List<RateShare> shares) implements QuotaMessage, PeerReply {}

    /** @param sequence rises, so that one which was overtaken is ignored */
    record AnnounceHoldings(long id, long sequence, List<TenantHolding> rows) implements QuotaMessage {}

    record HoldingsHeard(long id) implements QuotaMessage, PeerReply {}

    /**
     * @param version of the sender's metadata
     * @param tenants if there are none, the answer comes only if the node has loaded and announced its groups
     * @param journals those that it must lead and have loaded for that. If there are none, it is all that it leads.
     */
    record CountHoldings(
            long id,
            long version,
            List<String> tenants,
            @Since(3) List<JournalEpoch> journals) implements QuotaMessage {}

    record HoldingsCounted(long id, List<TenantHolding> rows) implements QuotaMessage, PeerReply {}

    MessageFamily<QuotaMessage> FAMILY = new MessageFamily<>(QuotaMessage.class, 144, 151)
            .add(
                    144,
                    ReportRates.class,
                    (m, out) -> out.int64(m.id()).structs(m.uses(), RateUse::write),
                    in -> new ReportRates(in.int64(), in.structs(RateUse::read)))
            .add(
                    145,
                    RatesShared.class,
                    (m, out) -> out.int64(m.id()).structs(m.shares(), RateShare::write),
                    in -> new RatesShared(in.int64(), in.structs(RateShare::read)))
            .add(
                    146,
                    AnnounceHoldings.class,
                    (m, out) -> out.int64(m.id()).int64(m.sequence()).structs(m.rows(), TenantHolding::write),
                    in -> new AnnounceHoldings(in.int64(), in.int64(), in.structs(TenantHolding::read)))
            .add(147, HoldingsHeard.class, (m, out) -> out.int64(m.id()), in -> new HoldingsHeard(in.int64()))
            .add(
                    148,
                    CountHoldings.class,
                    (m, out) -> out.int64(m.id())
                            .int64(m.version())
                            .list(m.tenants(), (name, o) -> o.string(name))
                            .structs(m.journals(), JournalEpoch::write),
                    in -> new CountHoldings(
                            in.int64(), in.int64(), in.list(ByteReader::string), in.structs(JournalEpoch::read)))
            .add(
                    149,
                    HoldingsCounted.class,
                    (m, out) -> out.int64(m.id()).structs(m.rows(), TenantHolding::write),
                    in -> new HoldingsCounted(in.int64(), in.structs(TenantHolding::read)));
}
