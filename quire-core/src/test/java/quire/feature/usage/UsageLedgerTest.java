package quire.feature.usage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.usage.UsageEntry.BillPiece;
import quire.feature.usage.UsageEntry.Carried;
import quire.feature.usage.UsageEntry.Report;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.FeaturePayload;
import quire.model.entry.Payload;
import quire.spi.JournalStateMachine.Scope;

class UsageLedgerTest {
    private static final Payer ACME = new Payer("acme", 7);
    private static final Payer LASTING = new Payer("shop", 8);
    private static final List<Charge> ONE_REQUEST = List.of(new Charge(ACME, new Traffic(0, 0, 1)));

    private final Map<Long, Long> sizes = new HashMap<>();
    private UsageLedger ledger = newLedger();

    private UsageLedger newLedger() {
        return new UsageLedger(id -> sizes.getOrDefault(id, 0L));
    }

    private List<Charge> charges() {
        return everything().balances().stream().map(Balance::toCharge).toList();
    }

    private LedgerExtract everything() {
        return ledger.extract(0, _ -> true);
    }

    private List<HourlyBills.Bill> hours(int first, int end, List<LedgerExtract> archive) {
        var bills = new HourlyBills(
                new UsageStatement(List.of(everything())), first, end, 0, payer -> Optional.of(payer.tenant()));
        archive.forEach(bills::addArchived);
        return bills.bills();
    }

    private void apply(Payload payload) {
        ledger.apply(new Entry(0, 1, 0, payload));
    }

    private void write(long pieceId, int bytes) {
        sizes.merge(pieceId, (long) bytes, Long::sum);
        ledger.applyBatch(
                new Entry(0, 1, 0, new Payload.Batch(pieceId, new BatchBytes(new byte[BatchBytes.HEADER_BYTES]))),
                pieceId,
                new BatchBytes(new byte[BatchBytes.HEADER_BYTES]),
                bytes);
    }

    private byte[] written(Scope scope) {
        var out = new ByteWriter();
        ledger.write(out, scope);
        return out.toArray();
    }

    private Traffic bill() {
        return charges().stream().map(Charge::traffic).reduce(Traffic.NONE, Traffic::plus);
    }

    @Test
    void aDeletedPiecesBytesStayOnTheBillAndItsIdIsNobodysUntilItIsBilledAgain() {
        apply(new BillPiece(1, ACME));
        write(1, 100);
        ledger.onDeleted(1, 0);
        write(1, 50);

        assertThat(charges()).containsExactly(new Charge(ACME, new Traffic(100, 0, 0)));
    }

    @Test
    void aDeletedPayerWhoseHoursHaveAllExpiredTakesNoMemory() {
        var retire = new UsageEntry.RetirePayers(3, List.of(ACME));
        apply(new UsageEntry.StartHour(1));
        apply(new BillPiece(1, ACME));
        write(1, 100);
        ledger.onDeleted(1, 0);
        passHours(2, 3);
        apply(retire);

        // A clock that jumps passes only one hour.
        passHours(24 * 500, 24 * 500 + 2);
        apply(new UsageEntry.DropHours(3));
        apply(retire);
        assertThat(charges()).contains(new Charge(ACME, new Traffic(100, 0, 0)));

        passHours(24 * 500 + 2, 24 * 500 + 3);
        apply(retire);
        assertThat(charges()).extracting(Charge::payer).containsExactly(LASTING);
    }

    @Test
    void aPayerIsKeptWhileItStoresAnythingOrHasARowInTheLedger() {
        var retire = new UsageEntry.RetirePayers(0, List.of(ACME));
        apply(new UsageEntry.StartHour(1));
        apply(new BillPiece(1, ACME));
        write(1, 100);
        passHours(2, 4);
        apply(new UsageEntry.DropHours(2));
        List.of(retire, retire).forEach(this::apply);
        assertThat(charges()).extracting(Charge::payer).contains(ACME);

        ledger.onDeleted(1, 0);
        passHours(4, 6);
        List.of(retire, retire).forEach(this::apply);
        assertThat(charges()).extracting(Charge::payer).contains(ACME);

        apply(new UsageEntry.DropHours(4));
        apply(retire);
        assertThat(charges()).extracting(Charge::payer).doesNotContain(ACME);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void tenantsThatComeAndGoReuseTheirPlacesAndEveryCopyAgrees(long seed) {
        var random = new Random(seed);
        List<byte[]> sections = new ArrayList<>(List.of(written(Scope.WHOLE)));
        List<Payer> payers = new ArrayList<>();
        for (int hour = 1; hour <= 200; hour++) {
            apply(new UsageEntry.StartHour(hour));
            // Some are namesakes, some come back, and some leave an empty piece behind.
            payers.add(
                    random.nextInt(5) == 0 && hour > 1
                            ? payers.get(random.nextInt(payers.size()))
                            : new Payer("t" + random.nextInt(4), hour));
            long piece = random.nextInt(30);
            sizes.remove(piece);
            apply(new BillPiece(piece, payers.getLast()));
            write(piece, hour);
            sizes.remove(piece);
            ledger.onTrimmed(piece, 0);
            apply(new UsageEntry.DropHours(hour - 3));
            apply(new UsageEntry.RetirePayers(random.nextInt(6), payers));
            if (random.nextInt(7) == 0) {
                sections.add(written(Scope.CHANGED));
                assertThat(hours(hour - 1, hour + 1, List.of()).stream()
                                .mapToLong(bill -> bill.bytesIn()[1])
                                .sum())
                        .isEqualTo(hour);
                assertCopiesAgree(sections);
            }
        }

        assertThat(everything().balances()).allMatch(balance -> balance.number() < 12);
    }

    private void assertCopiesAgree(List<byte[]> sections) {
        UsageLedger restarted = newLedger();
        sections.forEach(section -> restarted.read(new ByteReader(section)));
        UsageLedger copied = newLedger();
        copied.read(new ByteReader(written(Scope.WHOLE)));
        assertThat(List.of(restarted, copied)).allSatisfy(other -> {
            assertThat(other.extract(0, _ -> true)).isEqualTo(everything());
            assertThat(other.balances.dueToRetire(_ -> true, 2)).isEqualTo(ledger.balances.dueToRetire(_ -> true, 2));
            assertThat(other.extract(0, new OneTenant("t1")).balances())
                    .containsExactlyInAnyOrderElementsOf(
                            ledger.extract(0, "t1"::equals).balances());
            assertThat(LongStream.range(0, 30).mapToObj(other::payerOf))
                    .containsExactlyElementsOf(
                            LongStream.range(0, 30).mapToObj(ledger::payerOf).toList());
        });
        var next = new Payer("next", 1);
        assertThat(restarted.balances.of(next).number).isEqualTo(copied.balances.of(next).number);
        UsageLedger restored = newLedger();
        ledger.entriesForBackup().forEach(part -> restored.apply(new Entry(0, 1, 0, part)));
        assertThat(restored.extract(0, _ -> true).balances().stream().map(Balance::toCharge))
                .isEqualTo(charges());
    }

    /** Begins each, and has another tenant use it, since only such hours count. */
    private void passHours(int first, int end) {
        apply(new BillPiece(2, LASTING));
        for (int hour = first; hour < end; hour++) {
            apply(new UsageEntry.StartHour(hour));
            write(2, 1);
        }
    }

    @Test
    void tenantsThatShareAnIdOrANameHaveSeparateTotals() {
        List<Payer> payers = List.of(new Payer("acme", 0), new Payer("bob", 0), ACME);
        for (int piece = 0; piece < payers.size(); piece++) {
            apply(new BillPiece(piece, payers.get(piece)));
            write(piece, 1 << piece);
        }

        assertThat(charges())
                .allMatch(charge -> charge.traffic().bytesIn() == 1L << payers.indexOf(charge.payer()))
                .hasSize(3);
    }

    @Test
    void aThousandRestartsLeaveOneRowAndNoLateCopyOfAnyReportCountsAgain() {
        var random = new Random(1);
        List<Report> sent = new ArrayList<>();
        int firstSize = 0;
        for (int run = 1; run <= 1000; run++) {
            sent.add(new Report(3, ledger.lastReportOf(3), new ReportId(random.nextLong(), 1), ONE_REQUEST));
            apply(sent.getLast());
            apply(sent.get(random.nextInt(sent.size())));
            firstSize = run == 1 ? written(Scope.WHOLE).length : firstSize;
        }
        sent.forEach(this::apply);

        assertThat(bill().requests()).isEqualTo(1000);
        assertThat(written(Scope.WHOLE)).hasSize(firstSize);
    }

    @Test
    void aCheckpointsChangesHaveOnlyWhatChangedAndRestoreTheWhole() {
        for (int piece = 0; piece < 100; piece++) {
            apply(new BillPiece(piece, new Payer("t" + piece, 0)));
        }
        byte[] first = written(Scope.CHANGED);
        write(5, 10);
        ledger.onDeleted(6, 0);
        apply(new Report(3, ReportId.NONE, new ReportId(1, 1), ONE_REQUEST));
        byte[] whole = written(Scope.WHOLE);
        byte[] second = written(Scope.CHANGED);

        ledger = newLedger();
        List.of(first, second, second).forEach(section -> ledger.read(new ByteReader(section)));

        assertThat(second).hasSizeLessThan(400);
        assertThat(written(Scope.WHOLE)).isEqualTo(whole);
        assertThat(written(Scope.CHANGED)).hasSize(60);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void anyPeriodsHoursAreRightAcrossCheckpointsAndRepeatedArchiving(long seed) {
        var random = new Random(seed);
        int count = 150;
        long[][] bytesIn = new long[3][count];
        long[][] stored = new long[3][count];
        List<byte[]> sections = new ArrayList<>();
        List<LedgerExtract> archive = new ArrayList<>();
        for (int hour = 1; hour < count; hour++) {
            apply(new UsageEntry.StartHour(hour));
            for (int piece = 0; piece < 3; piece++) {
                if (hour == 1 || random.nextInt(3) == 0) {
                    apply(new BillPiece(piece, new Payer("t" + piece, 0)));
                    bytesIn[piece][hour] = random.nextInt(1, 1 << 30);
                    write(piece, (int) bytesIn[piece][hour]);
                } else if (random.nextInt(9) == 0) {
                    sizes.computeIfPresent((long) piece, (_, size) -> size / 2 + 1);
                    ledger.onTrimmed(piece, 0);
                }
                stored[piece][hour] = sizes.getOrDefault((long) piece, 0L);
            }
            LedgerExtract all = everything();
            if (all.hours().size() > 24) {
                archive.add(new LedgerExtract(
                        0, all.firstSerial(), all.balances(), all.hours().subList(0, 24)));
                if (random.nextInt(3) == 0) {
                    apply(new UsageEntry.DropHours(all.firstSerial() + 24));
                }
            }
            if (random.nextInt(4) == 0) {
                sections.addAll(Collections.nCopies(2, written(Scope.CHANGED)));
            }
            if (random.nextInt(9) == 0) {
                sections.add(written(Scope.CHANGED));
                ledger = newLedger();
                sections.forEach(section -> ledger.read(new ByteReader(section)));
            }
        }

        for (int period = 0; period < 20; period++) {
            int first = random.nextInt(1, count - 1);
            int end = random.nextInt(first + 1, count + 1);
            List<HourlyBills.Bill> bills = hours(first, end, archive);
            for (int piece = 0; piece < 3; piece++) {
                assertThat(bills.get(piece).bytesIn()).isEqualTo(Arrays.copyOfRange(bytesIn[piece], first, end));
                assertThat(bills.get(piece).storedBytes()).isEqualTo(Arrays.copyOfRange(stored[piece], first, end));
            }
        }
    }

    @Test
    void usageThatWasBilledBeforeTheClocksWentBackIsStillShown() {
        apply(new BillPiece(1, ACME));
        for (int hour : List.of(1, 3, 1)) {
            apply(new UsageEntry.StartHour(hour));
            write(1, 10);
        }

        assertThat(hours(1, 9, List.of()).getFirst().bytesIn()).containsExactly(20, 0, 10);
    }

    @Test
    void anIdleTenantCostsNothingForAYearAndIsStillBilledForWhatItStores() {
        apply(new BillPiece(1, ACME));
        write(1, 100);
        apply(new UsageEntry.StartHour(1));
        apply(new UsageEntry.StartHour(2));
        int size = written(Scope.WHOLE).length;

        IntStream.rangeClosed(3, 8760).forEach(hour -> apply(new UsageEntry.StartHour(hour)));

        assertThat(written(Scope.WHOLE)).hasSize(size);
        assertThat(hours(5000, 5002, List.of()).getFirst().storedBytes()).containsExactly(100, 100);
    }

    @Test
    void withoutAnArchiveHoursAreMergedSoThatMemoryIsBoundedAndNothingIsLost() {
        apply(new BillPiece(1, ACME));
        for (int hour = 1; hour <= 2000; hour++) {
            apply(new UsageEntry.StartHour(hour));
            write(1, 1);
        }

        assertThat(everything().hours()).hasSize(Balances.MOST_HOURS_KEPT + 1);
        assertThat(LongStream.of(hours(1, 2001, List.of()).getFirst().bytesIn()).sum())
                .isEqualTo(2000);
    }

    @Test
    void aBackupThatIsLoadedTwiceRestoresEveryHourOnceAndStoredBytesRunOn() {
        int tenants = 2 * Charge.MOST_IN_ONE_ENTRY;
        for (int hour = 1; hour <= 2; hour++) {
            apply(new UsageEntry.StartHour(hour));
            for (int piece = 0; piece < tenants; piece++) {
                apply(new BillPiece(piece, new Payer("t" + piece, 0)));
                write(piece, hour);
            }
        }
        List<FeaturePayload> backup = ledger.entriesForBackup();

        ledger = newLedger();
        apply(new Report(3, ReportId.NONE, new ReportId(1, 1), List.of(new Charge(new Payer("t7", 0), Traffic.NONE))));
        apply(backup.getFirst());
        backup.forEach(this::apply);
        backup.forEach(this::apply);
        IntStream.range(0, tenants).forEach(piece -> apply(new BillPiece(piece, new Payer("t" + piece, 0))));
        apply(new UsageEntry.StartHour(4));

        assertThat(hours(1, 5, List.of())).hasSize(tenants).allSatisfy(bill -> {
            assertThat(bill.bytesIn()).containsExactly(1, 2, 0, 0);
            assertThat(bill.storedBytes()).containsExactly(1, 3, 3, 3);
        });
        assertThat(bill().bytesIn()).isEqualTo(3L * tenants);
    }

    /** Run 8 counted 30 and was folded. Run 9 counted 4 and never was. Another disk of the node counted 1000. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void oldCopiesOfAnyAgeAreBilledOnceInAnyOrderAndAcrossCheckpoints(long seed) {
        var random = new Random(seed);
        List<Carried> copies = new ArrayList<>(List.of(
                copy(1, Carried.COMMON_RUN, List.of(), 0, 60),
                copy(1, Carried.COMMON_RUN, List.of(), 7, 100),
                copy(1, 8, List.of(), 7, 20),
                copy(1, 8, List.of(), 7, 30),
                copy(1, Carried.COMMON_RUN, List.of(8L), 7, 130),
                copy(1, 9, List.of(), 7, 4),
                copy(2, Carried.COMMON_RUN, List.of(), 7, 1000)));
        copies.addAll(List.copyOf(copies));
        Collections.shuffle(copies, random);
        List<byte[]> sections = new ArrayList<>();

        for (Carried copy : copies) {
            apply(copy);
            sections.add(written(Scope.CHANGED));
            if (random.nextBoolean()) {
                ledger = newLedger();
                sections.forEach(section -> ledger.read(new ByteReader(section)));
            }
        }

        assertThat(bill()).isEqualTo(new Traffic(1134, 0, 0));
    }

    private static Carried copy(long sinceMillis, long run, List<Long> folded, long tenantId, long bytesIn) {
        var total = new Charge(new Payer("acme", tenantId), new Traffic(bytesIn, 0, 0));
        return new Carried(3, sinceMillis, run, folded, List.of(total));
    }

    @Test
    void hoursOnBothSidesOfALossAreBilledOnceThoughTheyShareSerials() {
        LedgerExtract before = archiveTwoHoursFrom(100);
        ledger = newLedger();
        sizes.clear();
        LedgerExtract after = archiveTwoHoursFrom(103);

        HourlyBills.Bill bill = hours(100, 105, List.of(before, after, after)).getFirst();

        assertThat(bill.bytesIn()).containsExactly(10, 10, 0, 10, 10);
        assertThat(bill.storedBytes()).containsExactly(0, 0, 0, 10, 20);
    }

    private LedgerExtract archiveTwoHoursFrom(int first) {
        apply(new UsageEntry.BillPiece(1, ACME));
        for (int hour = first; hour < first + 2; hour++) {
            apply(new UsageEntry.StartHour(hour));
            write(1, 10);
        }
        LedgerExtract archived = everything();
        apply(new UsageEntry.StartHour(first + 2));
        apply(new UsageEntry.DropHours(2));
        return archived;
    }
}
