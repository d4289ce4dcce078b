package quire.feature.usage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.FeaturePayload;

/**
 * Turns balances into entries for a backup, and those into balances again. The journal may have payers already, so they are numbered anew.
 *
 * <pre>
 * how many entries have counted (4), how many hours they had (4), a list of the new numbers (4 each), by the old
 * </pre>
 */
final class LedgerBackup {
    private final Balances balances;
    private List<Integer> newNumbers = new ArrayList<>();
    private int entries;
    private int hours;

    LedgerBackup(Balances balances) {
        this.balances = balances;
    }

    /** First the payers, then each hour, whose rows aren't unpacked, and then an empty part. */
    List<FeaturePayload> toEntries() {
        LedgerExtract all = balances.extract(LedgerExtract.NO_JOURNAL, _ -> true);
        List<FeaturePayload> parts = new ArrayList<>();
        BiConsumer<List<Balance>, List<LedgerHour>> add = (payers, some) -> parts.add(new UsageEntry.Restored(
                parts.size(), new LedgerExtract(all.journal(), all.firstSerial(), payers, some)));
        if (!balances.isEmpty()) {
            all.balances().stream()
                    .gather(Gatherers.windowFixed(Charge.MOST_IN_ONE_ENTRY))
                    .forEach(payers -> add.accept(payers, List.of()));
            all.hours().forEach(hour -> add.accept(List.of(), List.of(hour)));
            add.accept(List.of(), List.of());
        }
        return parts;
    }

    void apply(UsageEntry.Restored entry) {
        if (entry.number() != entries) {
            return;
        }
        entries++;
        LedgerExtract part = entry.part();
        for (Balance old : part.balances()) {
            Balances.Total total = balances.of(old.payer());
            while (newNumbers.size() < old.number()) {
                // A forgotten payer's, of which no hour has a row.
                newNumbers.add(-1);
            }
            newNumbers.add(total.number);
            total.restore(old);
        }
        for (LedgerHour hour : part.hours()) {
            Stream<LedgerHour.Row> rows = hour.decode()
                    .map(row -> new LedgerHour.Row(newNumbers.get(row.number()), row.traffic(), row.storedGrowth()));
            balances.restoreHour(part.firstSerial(), hours++, LedgerHour.of(hour.hour(), rows));
        }
        if (part.balances().isEmpty() && part.hours().isEmpty()) {
            newNumbers = new ArrayList<>();
        }
    }

    void write(ByteWriter out) {
        out.int32(entries).int32(hours).list(newNumbers, (number, each) -> each.int32(number));
    }

    void read(ByteReader in) {
        entries = in.int32();
        hours = in.int32();
        newNumbers = new ArrayList<>(in.list(ByteReader::int32));
    }
}
