package quire.feature.usage;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/**
 * Some payers and some hours of one journal's ledger. It never changes, so any thread may work on it. Rows of other payers mean nothing.
 *
 * @param firstSerial how many hours the journal had closed before the first of these
 */
public record LedgerExtract(int journal, long firstSerial, List<Balance> balances, List<LedgerHour> hours) {
    /** Where it doesn't matter, or the cluster has none yet. */
    static final int NO_JOURNAL = -1;

    /** A row has about ten bytes. */
    private static final int ROWS_IN_ONE_PART = 12_000;

    public LedgerExtract withoutOthersRows() {
        return restrictedTo(balances);
    }

    LedgerExtract restrictedTo(List<Balance> some) {
        IntSet numbers = IntOpenHashSet.toSet(some.stream().mapToInt(Balance::number));
        return new LedgerExtract(
                journal,
                firstSerial,
                some,
                hours.stream()
                        .map(each -> LedgerHour.of(
                                each.hour(),
                                some.isEmpty()
                                        ? Stream.empty()
                                        : each.decode().filter(row -> numbers.contains(row.number()))))
                        .toList());
    }

    /** Those that have a row, by their partition of the archive. */
    SortedMap<Integer, List<Balance>> activeBalancesByPartition() {
        IntSet active =
                IntOpenHashSet.toSet(hours.stream().flatMap(LedgerHour::decode).mapToInt(LedgerHour.Row::number));
        return balances.stream()
                .filter(balance -> active.contains(balance.number()))
                .collect(Collectors.groupingBy(
                        balance -> UsageArchive.partitionOf(balance.payer().tenant()),
                        TreeMap::new,
                        Collectors.toList()));
    }

    /** Each is small enough for a batch. There are none without payers. */
    List<LedgerExtract> inParts() {
        return balances.stream()
                .gather(Gatherers.windowFixed(ROWS_IN_ONE_PART / hours.size()))
                .map(this::restrictedTo)
                .toList();
    }

    int encodedBytes() {
        return 20
                + balances.stream()
                        .mapToInt(each -> 12 + each.toCharge().encodedBytes())
                        .sum()
                + hours.stream().mapToInt(each -> 12 + each.rows().length).sum();
    }

    public void write(ByteWriter out) {
        out.int32(journal).int64(firstSerial).structs(balances, Balance::write).structs(hours, LedgerHour::write);
    }

    public static LedgerExtract read(ByteReader in) {
        return new LedgerExtract(in.int32(), in.int64(), in.structs(Balance::read), in.structs(LedgerHour::read));
    }
}
