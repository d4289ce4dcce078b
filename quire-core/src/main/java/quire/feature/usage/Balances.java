package quire.feature.usage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.MalformedException;
import quire.spi.JournalStateMachine.Scope;

/**
 * One journal's totals for each payer, and how they changed in each of its latest hours.
 *
 * <pre>
 * totals   a list of structures: a Balance, then the open hour's Traffic and growth (8), then its retirement (8) and generation (4) unless both are 0
 * hours    the open hour (4), how many have been dropped (8), the serial of the first that follows (8), a list of LedgerHour
 * </pre>
 */
final class Balances {
    /** If the archive takes none for two weeks, further hours are merged, so that memory stays bounded and no usage is lost. */
    static final int MOST_HOURS_KEPT = 14 * 24;

    /** In place of a retirement. */
    private static final long IN_USE = 0;

    private static final long FORGOTTEN = -1;

    /** Changed in place, so that a batch allocates nothing. */
    private static final class Counts {
        long bytesIn;
        long bytesOut;
        long requests;
        long stored;

        void add(long moreIn, long moreOut, long moreRequests, long moreStored) {
            bytesIn += moreIn;
            bytesOut += moreOut;
            requests += moreRequests;
            stored += moreStored;
        }

        void add(Traffic more, long moreStored) {
            add(more.bytesIn(), more.bytesOut(), more.requests(), moreStored);
        }

        Traffic traffic() {
            return new Traffic(bytesIn, bytesOut, requests);
        }

        boolean isZero() {
            return (bytesIn | bytesOut | requests | stored) == 0;
        }
    }

    final class Total {
        final int number;
        final Payer payer;
        private Counts ever = new Counts();
        private @Nullable Counts inOpenHour;
        /** An earlier payer of the same name. */
        private @Nullable Total namesake;

        private boolean isChanged;

        /** How many hours the journal had begun when this was retired. None of its rows is in that hour or a later one. */
        private long retirement = IN_USE;

        /** How many payers have been forgotten under its number. One that returns there must not get its old pieces back. */
        private int generation;

        private Total(int number, Payer payer) {
            this.number = number;
            this.payer = payer;
        }

        void addBatch(int bytesIn, int storedBytes) {
            ever.add(bytesIn, 0, 0, storedBytes);
            open().add(bytesIn, 0, 0, storedBytes);
            noteUse();
        }

        void add(Traffic more, long moreStored) {
            ever.add(more, moreStored);
            open().add(more, moreStored);
            noteUse();
        }

        /** For traffic of long ago, which must not show in the present hour. */
        void addEarlier(Traffic more) {
            ever.add(more, 0);
            noteUse();
        }

        /** Its restored pieces will count as growth, though they were stored before. */
        void restore(Balance old) {
            addEarlier(old.traffic());
            open().add(Traffic.NONE, -old.storedBytes());
        }

        private Counts open() {
            if (inOpenHour == null) {
                inOpenHour = new Counts();
                active.set(number);
            }
            return inOpenHour;
        }

        boolean isForgotten() {
            return retirement == FORGOTTEN;
        }

        private boolean mayRetire() {
            return retirement == IN_USE && ever.stored == 0 && (inOpenHour == null || inOpenHour.isZero());
        }

        /** Its number is used again, so no hour that is still here may have a row of it. */
        private boolean hasExpired(long keptHours) {
            return retirement > IN_USE && firstSerial + 1 >= retirement && hoursBegun() - retirement >= keptHours;
        }

        private void noteUse() {
            retirement = IN_USE;
            noteChange();
        }

        private void noteChange() {
            if (!isChanged) {
                isChanged = true;
                changed.set(number);
            }
        }

        private Balance toBalance() {
            return new Balance(number, payer, ever.traffic(), ever.stored);
        }

        private void write(ByteWriter out) {
            Counts lately = Objects.requireNonNullElseGet(inOpenHour, Counts::new);
            out.struct(toBalance(), Balance::write)
                    .struct(lately.traffic(), Traffic::write)
                    .int64(lately.stored);
            if (retirement != IN_USE || generation != 0) {
                out.int64(retirement).int32(generation);
            }
        }
    }

    /** A forgotten payer's place stays, until a new one takes it. */
    private final List<Total> byNumber = new ArrayList<>();

    /** The latest of each name. Every charge is looked up, and a tree would miss the cache at each level. */
    private final Map<String, Total> byName = new HashMap<>();

    private final BitSet active = new BitSet();
    private final BitSet vacant = new BitSet();
    private final BitSet changed = new BitSet();
    private final List<LedgerHour> closed = new ArrayList<>();
    private int openHour = LedgerHour.UNKNOWN;
    private long firstSerial;
    private long firstUnwrittenSerial;

    Total of(Payer payer) {
        if (find(payer) instanceof Total known) {
            return known;
        }
        Total added = put(vacant.isEmpty() ? byNumber.size() : vacant.nextSetBit(0), payer);
        added.noteChange();
        return added;
    }

    private @Nullable Total find(Payer payer) {
        Total known = byName.get(payer.tenant());
        while (known != null && known.payer.tenantId() != payer.tenantId()) {
            known = known.namesake;
        }
        return known;
    }

    /** In a place that is vacant, or new. */
    private Total put(int number, Payer payer) {
        var added = new Total(number, payer.withSharedName());
        if (number == byNumber.size()) {
            byNumber.add(added);
        } else {
            added.generation = byNumber.set(number, added).generation;
        }
        vacant.clear(number);
        added.namesake = byName.put(added.payer.tenant(), added);
        return added;
    }

    private long hoursBegun() {
        return firstSerial + closed.size() + 1;
    }

    /** Those among the payers that are gone for which {@link #retire} would do something. It visits them all. */
    List<Payer> dueToRetire(Predicate<Payer> isGone, long keptHours) {
        return byNumber.stream()
                .filter(total -> (total.mayRetire() || total.hasExpired(keptHours)) && isGone.test(total.payer))
                .map(total -> total.payer)
                .toList();
    }

    /** See {@link UsageEntry.RetirePayers}. */
    void retire(Payer payer, long keptHours) {
        if (!(find(payer) instanceof Total total)) {
            return;
        }
        if (total.mayRetire()) {
            total.retirement = hoursBegun();
            total.noteChange();
        } else if (total.hasExpired(keptHours)) {
            forget(total).noteChange();
        }
    }

    /** Returns what stands in its place, which has no name. */
    private Total forget(Total total) {
        String name = total.payer.tenant();
        if (total.equals(byName.get(name))) {
            byName.compute(name, (_, _) -> total.namesake);
        }
        for (Total later = byName.get(name); later != null; later = later.namesake) {
            later.namesake = total.equals(later.namesake) ? total.namesake : later.namesake;
        }
        total.retirement = FORGOTTEN;
        var place = new Total(total.number, Payer.NOBODY);
        place.retirement = FORGOTTEN;
        place.generation = total.generation + 1;
        byNumber.set(total.number, place);
        vacant.set(total.number);
        active.clear(total.number);
        return place;
    }

    Total numbered(int number) {
        if (number < 0 || number >= byNumber.size()) {
            throw new MalformedException("there is no payer number " + number);
        }
        return byNumber.get(number);
    }

    boolean isEmpty() {
        return byNumber.isEmpty();
    }

    int payersInOpenHour() {
        return active.cardinality();
    }

    int openHour() {
        return openHour;
    }

    long firstSerial() {
        return firstSerial;
    }

    int closedHours() {
        return closed.size();
    }

    /** It may be an earlier hour, if the cluster's clocks have been put back. That hour then has several lists of rows. */
    void startHour(int hour) {
        if (hour != openHour && openHour != LedgerHour.UNKNOWN && closed.size() < MOST_HOURS_KEPT) {
            LedgerHour ended = openRows(totalsIn(active));
            if (ended.rows().length > 0) {
                closed.add(ended);
            }
            totalsIn(active).forEach(total -> {
                total.inOpenHour = null;
                total.noteChange();
            });
            active.clear();
        }
        openHour = hour;
    }

    private LedgerHour openRows(Stream<Total> totals) {
        return LedgerHour.of(
                openHour,
                totals.filter(total -> total.inOpenHour != null && !total.inOpenHour.isZero())
                        .map(total ->
                                new LedgerHour.Row(total.number, total.open().traffic(), total.open().stored)));
    }

    private Stream<Total> totalsIn(BitSet numbers) {
        return numbers.stream().mapToObj(byNumber::get);
    }

    void dropHoursBefore(long serial) {
        closed.subList(0, Math.clamp(serial - firstSerial, 0, closed.size())).clear();
        firstSerial = Math.max(firstSerial, serial);
    }

    /** The open hour comes last. */
    LedgerExtract extract(int journal, Predicate<String> isTenantWanted) {
        Collection<Total> wanted = isTenantWanted instanceof OneTenant(String name)
                ? Stream.iterate(byName.get(name), Objects::nonNull, total -> total.namesake)
                        .toList()
                : byNumber.stream()
                        .filter(total -> !total.isForgotten() && isTenantWanted.test(total.payer.tenant()))
                        .toList();
        return new LedgerExtract(
                journal,
                firstSerial,
                wanted.stream().map(Total::toBalance).toList(),
                Stream.concat(closed.stream(), Stream.of(openRows(wanted.stream())))
                        .toList());
    }

    /** A backup's hours go before any that this journal has closed itself. */
    void restoreHour(long firstSerialOfBackup, int index, LedgerHour hour) {
        firstSerial = firstSerialOfBackup;
        firstUnwrittenSerial = firstSerial;
        closed.add(Math.min(index, closed.size()), hour);
    }

    void write(ByteWriter out, Scope scope) {
        List<Total> wanted = scope == Scope.WHOLE ? byNumber : totalsIn(changed).toList();
        int from = scope == Scope.WHOLE ? 0 : Math.clamp(firstUnwrittenSerial - firstSerial, 0, closed.size());
        out.structs(wanted, Total::write)
                .int32(openHour)
                .int64(firstSerial)
                .int64(firstSerial + from)
                .structs(closed.subList(from, closed.size()), LedgerHour::write);
        if (scope == Scope.CHANGED) {
            forgetChanges();
        }
    }

    void read(ByteReader in) {
        var _ = in.structs(this::readTotal);
        openHour = in.int32();
        dropHoursBefore(in.int64());
        closed.subList(Math.clamp(in.int64() - firstSerial, 0, closed.size()), closed.size())
                .clear();
        closed.addAll(in.structs(LedgerHour::read));
        forgetChanges();
    }

    /** They come in the order of their numbers. A number's payer may have changed since the section before. */
    private Total readTotal(ByteReader in) {
        Balance balance = in.struct(Balance::read);
        var lately = new Counts();
        lately.add(in.struct(Traffic::read), in.int64());
        long retirement = in.int64();
        int generation = in.int32();

        Total total = balance.number() == byNumber.size() ? null : numbered(balance.number());
        if (total != null && total.generation != generation) {
            total = forget(total);
        }
        if (total == null || total.isForgotten()) {
            total = put(balance.number(), balance.payer());
        }
        if (retirement == FORGOTTEN) {
            total = forget(total);
        }
        total.retirement = retirement;
        total.generation = generation;
        total.ever = new Counts();
        total.ever.add(balance.traffic(), balance.storedBytes());
        total.inOpenHour = lately.isZero() ? null : lately;
        active.set(total.number, !lately.isZero());
        return total;
    }

    private void forgetChanges() {
        for (int number = changed.nextSetBit(0); number >= 0; number = changed.nextSetBit(number + 1)) {
            byNumber.get(number).isChanged = false;
        }
        changed.clear();
        firstUnwrittenSerial = firstSerial + closed.size();
    }
}
