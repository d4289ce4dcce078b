package quire.storage.logstore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.broker.recovery.QuarantinedReplicas;
import quire.broker.recovery.Salvage;
import quire.model.OffsetRange;
import quire.model.Ticks;
import quire.model.metadata.Catalog;
import quire.storage.StoreConfig;
import quire.storage.disk.SimulatedDisk;

/** A replica that no other can mend is set aside without its damage, and must not take anything else for that. */
class SettingAsideTest {
    private static final OffsetRange ALL = new OffsetRange(0, 0, Long.MAX_VALUE);
    private static final String NAME = "acme.orders-0";
    private static final long MINUTE = 60_000;

    private final Workload workload = new Workload(3);
    private final ModelledJournal journal = workload.journals.getFirst();
    private final String segment;
    private final long wholeBytes;

    SettingAsideTest() throws IOException {
        for (int i = 0; i < 90; i++) {
            journal.produce(0, 440);
            workload.running().drain();
        }
        workload.settle();
        workload.reopen(workload.disk().copy(), true);
        segment = workload.files(".log").get(1);
        var offsets = new OffsetRange(0, 0, journal.history().state().nextOffset(0));
        wholeBytes = NAME.length()
                + 1
                + journal.history().read(offsets).stream()
                        .mapToLong(batch -> batch.bytes().length())
                        .sum();
    }

    @Test
    void nothingIsLeftOutWhileTheDiskFailsAllReads() {
        workload.disk().failReads(true);
        askFor(2 * MINUTE, true);
        workload.disk().failReads(false);

        assertThat(askFor(2 * MINUTE, true)).isTrue();
        assertThat(lengths()).containsExactly(wholeBytes);
    }

    @Test
    void nothingIsLeftOutForASectorThatCanBeReadAgain() {
        breakSector(3000);
        askFor(2 * MINUTE, true);
        breakSector(-1);

        assertThat(askFor(2 * MINUTE, true)).isTrue();
        assertThat(lengths()).containsExactly(wholeBytes);
    }

    @Test
    void nothingIsLeftOutForASectorThatCanBeReadAgainAfterHalfAnHour() {
        breakSector(3000);
        askFor(30 * MINUTE, true);
        breakSector(-1);

        assertThat(askFor(2 * MINUTE, true)).isTrue();
        assertThat(lengths()).containsExactly(wholeBytes);
    }

    @Test
    void aSectorThatStaysBadKeepsNoReplicaInItsJournal() {
        breakSector(3000);

        assertThat(giveUpAndRun(0).journals()).isEmpty();
        assertThat(workload.store().journals()).doesNotContain(0);
        assertThat(workload.disk().list().get(workload.files("-so-far").getFirst()))
                .isBetween(wholeBytes - 5000, wholeBytes - 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 60 * MINUTE})
    void whatItHoldsIsSetAsideWheneverItCanBeReadThoughTheNodeRestarts(long restartAfter) throws IOException {
        var written = journal.history()
                .read(new OffsetRange(0, 0, journal.history().state().nextOffset(0)));
        breakSector(3000);
        QuarantinedReplicas before = giveUpAndRun(0);
        workload.store().replica(0);
        run(before, 100 + restartAfter);
        var restarted = new RunningStore(workload.disk().copy(), StoreConfig.tiny(1), workload.random);
        restarted.disk.breakSector(segment, -1);

        assertThat(restarted.store.replica(0).end()).isZero();
        var quarantined = new QuarantinedReplicas(restarted.store, new Salvage(restarted.store, new Catalog()));
        quarantined.resumeShelved();
        for (int tick = 0; tick < 600; tick++) {
            quarantined.tick();
            restarted.runFor(Ticks.MILLIS);
        }

        var files = restarted.disk.list().subMap("given-up-", "given-up.");
        assertThat(files).hasSize(1);
        String copy = ISO_8859_1
                .decode(restarted.disk.read(files.firstKey(), 0, 1 << 20))
                .toString();
        assertThat(written)
                .hasSize(90)
                .allMatch(batch -> copy.contains(new String(batch.bytes().array(), ISO_8859_1)));
        assertThat(restarted.store.shelved()).isEmpty();
    }

    /** Nothing would ever install them, or erase them with their topic. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestartDoesNotReviveTheCopiesOfAShelvedReplicasCatchUp(boolean checkpointed) throws IOException {
        long retained = journal.replica().retainedBytes();
        journal.copyTowards(journal.beyond(journal.history(), 20), () -> {});
        assertThat(journal.replica().retainedBytes()).isGreaterThan(retained);
        workload.running().runFor(checkpointed ? 60 * MINUTE : 100);
        int number = workload.store().shelve(0);
        workload.running().runFor(100);

        var restarted = new RunningStore(workload.disk().copy(), StoreConfig.tiny(1), workload.random);
        new QuarantinedReplicas(restarted.store, new Salvage(restarted.store, new Catalog())).resumeShelved();

        assertThat(restarted.store.shelved()).containsExactly(number);
        assertThat(restarted.store.replica(number).retainedBytes()).isEqualTo(retained);
    }

    @Test
    void anOperatorGivesItUpByDeletingTheFile() throws IOException {
        breakSector(3000);
        QuarantinedReplicas quarantined = giveUpAndRun(0);
        run(quarantined, 30 * MINUTE);
        assertThat(quarantined.warnings()).isNotEmpty();

        workload.disk().delete(workload.files("-so-far").getFirst());
        run(quarantined, 2 * MINUTE);

        assertThat(quarantined.warnings()).isEmpty();
        assertThat(workload.store().shelved()).isEmpty();
        assertThat(workload.disk().list()).doesNotContainKey(segment);
        assertThat(lengths()).isEmpty();
    }

    @Test
    void aSweepLooksAtEachFileOnce() throws IOException {
        SimulatedDisk disk = workload.disk().copy();
        for (int piece = 0; piece < 200; piece++) {
            disk.create("given-up-" + (1000 + piece) + "-0-9-e1");
        }
        workload.reopen(disk, true);
        var looks = new AtomicInteger();

        workload.store().erase(0, id -> id >= 1000 && looks.incrementAndGet() > 0 && id >= 1100, false);
        workload.settle();

        assertThat(lengths()).hasSize(100);
        assertThat(looks).hasValue(200);
    }

    @Test
    void aFlippedBitIsSoonLeftOutAndThatFileDoesNotPassForAWholeOne() {
        workload.disk().flipBit(segment, 3000);

        assertThat(askFor(10_000, true)).isTrue();
        assertThat(lengths().getFirst()).isBetween(wholeBytes - 1000, wholeBytes - 1);
        assertThat(askFor(10_000, false)).isFalse();

        workload.mendReportedDamage();
        assertThat(askFor(10_000, false)).isTrue();
        assertThat(lengths()).contains(wholeBytes);
    }

    @Test
    void aReplicaThatWaitsForASectorHoldsUpNoOther() throws IOException {
        for (int i = 0; i < 100; i++) {
            workload.journals.get(1).produce(0, 440);
            workload.running().drain();
        }
        workload.settle();
        breakSector(3000);

        assertThat(giveUpAndRun(0, 1).journals()).isEmpty();
        assertThat(workload.store().shelved()).hasSize(1);
    }

    /** Until they have left their journals, or for two minutes. */
    private QuarantinedReplicas giveUpAndRun(int... journals) {
        var quarantined = new QuarantinedReplicas(workload.store(), new Salvage(workload.store(), new Catalog()));
        IntStream.of(journals).forEach(quarantined::add);
        for (long waited = 0; waited < 2 * MINUTE && !quarantined.journals().isEmpty(); waited += Ticks.MILLIS) {
            run(quarantined, Ticks.MILLIS);
        }
        return quarantined;
    }

    private void run(QuarantinedReplicas quarantined, long millis) {
        for (long waited = 0; waited < millis; waited += Ticks.MILLIS) {
            quarantined.tick();
            workload.running().runFor(Ticks.MILLIS);
        }
    }

    private void breakSector(long position) {
        workload.disk().breakSector(segment, position);
    }

    private boolean askFor(long millis, boolean skipsDamage) {
        for (long waited = 0; waited < millis; waited += 500) {
            if (workload.store().setAside(0, ALL, NAME, skipsDamage)) {
                return true;
            }
            workload.running().runFor(500);
        }
        return false;
    }

    private List<Long> lengths() {
        SimulatedDisk disk = workload.disk();
        return disk.list().subMap("given-up-", "given-up.").values().stream().toList();
    }
}
