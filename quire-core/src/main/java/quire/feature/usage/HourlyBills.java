package quire.feature.usage;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Works out tenants' hours in a period, from every journal's ledger and from the archive. An idle tenant has no rows, so what it
 * stored in an hour is what it stores now, less all growth since. So it needs the archive from the period's start up to the present.
 */
public final class HourlyBills {
    /**
     * Each array has a number for each hour of the period.
     *
     * @param tenant as in {@link Payer#billName}
     * @param storedBytes at each hour's end, or now
     */
    @SuppressWarnings("ArrayRecordComponent")
    public record Bill(String tenant, long[] bytesIn, long[] bytesOut, long[] requests, long[] storedBytes) {
        public boolean isEmptyAt(int index) {
            return (bytesIn[index] | bytesOut[index] | requests[index] | storedBytes[index]) == 0;
        }
    }

    /** Until it is finished, the bill's stored bytes are each hour's growth. */
    private final class Draft {
        final Bill bill;
        long storedAtEnd;

        Draft(String name) {
            bill = new Bill(name, new long[hours], new long[hours], new long[hours], new long[hours]);
        }

        void add(int hour, LedgerHour.Row row) {
            int index = (hour == LedgerHour.UNKNOWN ? presentHour : hour) - firstHour;
            latestHour = Math.max(latestHour, hour);
            if (index >= hours) {
                storedAtEnd -= row.storedGrowth();
            } else if (index >= 0) {
                bill.bytesIn[index] += row.traffic().bytesIn();
                bill.bytesOut[index] += row.traffic().bytesOut();
                bill.requests[index] += row.traffic().requests();
                bill.storedBytes[index] += row.storedGrowth();
            }
        }

        Bill finish() {
            long[] stored = new long[hours];
            long level = storedAtEnd;
            for (int index = hours - 1; index >= 0; index--) {
                // The archive has the growth of messages that an accepted loss has taken, but not their end.
                stored[index] = Math.max(0, level);
                level -= bill.storedBytes[index];
            }
            UnaryOperator<long[]> begun = all -> Arrays.copyOf(all, Math.clamp(latestHour + 1L - firstHour, 0, hours));
            return new Bill(
                    bill.tenant,
                    begun.apply(bill.bytesIn),
                    begun.apply(bill.bytesOut),
                    begun.apply(bill.requests),
                    begun.apply(stored));
        }
    }

    private record Source(int journal, Payer payer) {}

    /** One of a journal's closed hours. After an accepted loss its serial is used again, but for a later hour. */
    private record HourId(int journal, long serial, int hour) {
        static HourId of(LedgerExtract extract, int index) {
            return new HourId(
                    extract.journal(),
                    extract.firstSerial() + index,
                    extract.hours().get(index).hour());
        }
    }

    private final int firstHour;
    private final int presentHour;
    private final int hours;
    private final Function<Payer, Optional<String>> billName;
    private final Map<Integer, Long> firstKeptSerials = new HashMap<>();
    private final Set<HourId> keptHours = new HashSet<>();

    /** Each journal's archived hours are numbered as they come, so that a payer needs one bit for each. */
    private final Map<Integer, Long2IntMap> archivedHoursByJournal = new HashMap<>();

    private final Map<Source, BitSet> billedHours = new HashMap<>();
    private final SortedMap<String, Draft> drafts = new TreeMap<>();

    /** It is after the present one if the clocks have been put back. */
    private int latestHour;

    /**
     * @param ledgers has every journal, and was taken before the archive is read. Of a journal that it has twice, one counts.
     * @param endHour the first that isn't wanted. Those that haven't begun are left out too.
     * @param ownHour by the caller's clock, which counts only if no journal knows the time
     * @param billName empty for a payer that isn't wanted
     */
    public HourlyBills(
            UsageStatement ledgers,
            int firstHour,
            int endHour,
            int ownHour,
            Function<Payer, Optional<String>> billName) {
        this.firstHour = firstHour;
        this.presentHour = ledgers.ledgers().stream()
                .mapToInt(ledger -> ledger.hours().getLast().hour())
                .filter(hour -> hour != LedgerHour.UNKNOWN)
                .max()
                .orElse(ownHour);
        this.latestHour = presentHour;
        this.hours = endHour - firstHour;
        this.billName = billName;
        for (LedgerExtract ledger : ledgers.ledgers()) {
            if (firstKeptSerials.putIfAbsent(ledger.journal(), ledger.firstSerial()) == null
                    || ledger.journal() == LedgerExtract.NO_JOURNAL) {
                ledger.balances()
                        .forEach(balance ->
                                draftOf(balance).ifPresent(draft -> draft.storedAtEnd += balance.storedBytes()));
                addRows(ledger.balances(), ledger.hours());
                IntStream.range(0, ledger.hours().size()).forEach(index -> keptHours.add(HourId.of(ledger, index)));
            }
        }
    }

    /** Whether any journal has dropped hours. */
    public boolean needsArchive() {
        return firstKeptSerials.values().stream().anyMatch(serial -> serial > 0);
    }

    /** It ignores hours that the journal's ledger still had, and repeats. */
    public void addArchived(LedgerExtract part) {
        List<Balance> wanted = part.balances().stream()
                .filter(balance -> billName.apply(balance.payer()).isPresent())
                .toList();
        for (int index = 0; index < part.hours().size(); index++) {
            HourId id = HourId.of(part, index);
            if (!wanted.isEmpty() && !keptHours.contains(id)) {
                addRows(markBilled(id, wanted), List.of(part.hours().get(index)));
            }
        }
    }

    /** Returns those that hadn't been billed for the hour before. */
    private List<Balance> markBilled(HourId id, List<Balance> balances) {
        Long2IntMap numbers = archivedHoursByJournal.computeIfAbsent(id.journal(), _ -> new Long2IntOpenHashMap());
        int number = numbers.computeIfAbsent(id.serial() << Integer.SIZE | id.hour(), _ -> numbers.size());
        List<Balance> unbilled = new ArrayList<>();
        for (Balance balance : balances) {
            BitSet billed = billedHours.computeIfAbsent(new Source(id.journal(), balance.payer()), _ -> new BitSet());
            if (!billed.get(number)) {
                billed.set(number);
                unbilled.add(balance);
            }
        }
        return unbilled;
    }

    private Optional<Draft> draftOf(Balance balance) {
        return billName.apply(balance.payer()).map(name -> drafts.computeIfAbsent(name, Draft::new));
    }

    private void addRows(List<Balance> wanted, List<LedgerHour> rows) {
        Map<Integer, Draft> byNumber = new HashMap<>();
        wanted.forEach(balance -> draftOf(balance).ifPresent(draft -> byNumber.put(balance.number(), draft)));
        if (byNumber.isEmpty()) {
            return;
        }
        for (LedgerHour hour : rows) {
            hour.decode().forEach(row -> {
                if (byNumber.get(row.number()) instanceof Draft draft) {
                    draft.add(hour.hour(), row);
                }
            });
        }
    }

    /** By name, without those that neither used nor stored anything in the period. */
    public List<Bill> bills() {
        return drafts.values().stream()
                .map(Draft::finish)
                .filter(bill -> !IntStream.range(0, bill.bytesIn.length).allMatch(bill::isEmptyAt))
                .toList();
    }
}
