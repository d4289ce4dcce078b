package quire.feature.usage;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Kinds;
import quire.model.codec.Since;
import quire.model.entry.FeaturePayload;

/** The entries of the {@link UsageLedger}. Each may be appended any number of times, in any order, and counts once at most. */
public sealed interface UsageEntry extends FeaturePayload {
    /** Says who pays for what the piece stores, and for its batches from here on. It usually comes just before the first. */
    record BillPiece(long pieceId, Payer payer) implements UsageEntry {
        @Override
        public int fieldBytes() {
            return 24 + payer.tenant().length();
        }
    }

    /**
     * What a node has counted since its last report to any journal. It counts only if it follows the node's last report
     * to this one, so a journal needs to remember only that one's id, however often the node restarts.
     */
    record Report(int node, ReportId follows, ReportId id, List<Charge> charges) implements UsageEntry {
        @Override
        public int fieldBytes() {
            return 48 + charges.stream().mapToInt(Charge::encodedBytes).sum();
        }

        void write(ByteWriter out) {
            out.int32(node)
                    .struct(follows, ReportId::write)
                    .struct(id, ReportId::write)
                    .structs(charges, Charge::write);
        }

        static Report read(ByteReader in) {
            return new Report(
                    in.int32(), in.struct(ReportId::read), in.struct(ReportId::read), in.structs(Charge::read));
        }
    }

    /**
     * Part of one copy of the totals that an earlier release kept in files. See {@link CarriedTotals}.
     *
     * @param node the one that counted them, on the disk that it had since {@code sinceMillis}
     * @param run one that was counted apart, or {@link #COMMON_RUN}
     * @param foldedRuns those that had been added to the common totals
     */
    record Carried(int node, long sinceMillis, long run, List<Long> foldedRuns, List<Charge> totals)
            implements UsageEntry {
        public static final long COMMON_RUN = 0;

        @Override
        public int fieldBytes() {
            return 28
                    + 8 * foldedRuns.size()
                    + totals.stream().mapToInt(Charge::encodedBytes).sum();
        }

        Carried withTotals(List<Charge> some) {
            return new Carried(node, sinceMillis, run, foldedRuns, some);
        }

        void write(ByteWriter out) {
            out.int32(node)
                    .int64(sinceMillis)
                    .int64(run)
                    .list(foldedRuns, (id, each) -> each.int64(id))
                    .structs(totals, Charge::write);
        }

        static Carried read(ByteReader in) {
            return new Carried(
                    in.int32(), in.int64(), in.int64(), in.list(ByteReader::int64), in.structs(Charge::read));
        }
    }

    /** What commits from here on is billed to this hour. A journal's first also covers what came before. */
    record StartHour(int hour) implements UsageEntry {
        @Override
        public int fieldBytes() {
            return 4;
        }
    }

    /** The {@link UsageArchive} has these. */
    record DropHours(long beforeSerial) implements UsageEntry {
        @Override
        public int fieldBytes() {
            return 8;
        }
    }

    /**
     * These payers' tenants are gone. Each that stores nothing is retired, or is forgotten if it has been retired, with no usage
     * since, while the journal closed so many hours.
     */
    @Since(3)
    record RetirePayers(long keptHours, List<Payer> payers) implements UsageEntry {
        @Override
        public int fieldBytes() {
            return 12
                    + payers.stream()
                            .mapToInt(payer -> 16 + payer.tenant().length())
                            .sum();
        }
    }

    /** A part of a backup. Parts count only in the order of their numbers, from 0. */
    record Restored(int number, LedgerExtract part) implements UsageEntry {
        @Override
        public int fieldBytes() {
            return 8 + part.encodedBytes();
        }
    }

    Kinds<FeaturePayload> KINDS = new Kinds<FeaturePayload>("journal entry")
            .add(
                    80,
                    BillPiece.class,
                    (m, out) -> out.int64(m.pieceId()).struct(m.payer(), Payer::write),
                    in -> new BillPiece(in.int64(), in.struct(Payer::read)))
            .add(81, Report.class, Report::write, Report::read)
            .add(82, Carried.class, Carried::write, Carried::read)
            .add(83, StartHour.class, (m, out) -> out.int32(m.hour()), in -> new StartHour(in.int32()))
            .add(84, DropHours.class, (m, out) -> out.int64(m.beforeSerial()), in -> new DropHours(in.int64()))
            .add(
                    85,
                    Restored.class,
                    (m, out) -> out.int32(m.number()).struct(m.part(), LedgerExtract::write),
                    in -> new Restored(in.int32(), in.struct(LedgerExtract::read)))
            .add(
                    86,
                    RetirePayers.class,
                    (m, out) -> out.int64(m.keptHours()).structs(m.payers(), Payer::write),
                    in -> new RetirePayers(in.int64(), in.structs(Payer::read)));
}
