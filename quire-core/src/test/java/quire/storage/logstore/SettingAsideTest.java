package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quire.broker.replica.GivenUpReplicas;
import quire.broker.replica.Salvage;
import quire.model.Catalog;
import quire.model.OffsetRange;
import quire.model.Ticks;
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
                        .mapToLong(batch -> batch.bytes().length)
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
    @ExpectedToFail("Nothing tells it from a sector that is gone for good, which mustn't keep a node out for ever")
    void norForOneThatCanBeReadAgainAfterHalfAnHour() {
        breakSector(3000);
        askFor(30 * MINUTE, true);
        breakSector(-1);

        assertThat(askFor(2 * MINUTE, true)).isTrue();
        assertThat(lengths()).containsExactly(wholeBytes);
    }

    @Test
    void aSectorThatStaysBadIsLeftOutInTheEnd() {
        breakSector(3000);

        assertThat(askFor(12 * MINUTE, true)).isTrue();
        assertThat(lengths().getFirst()).isBetween(wholeBytes - 5000, wholeBytes - 1);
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
        var givenUp = new GivenUpReplicas(workload.store(), new Salvage(workload.store(), new Catalog()));
        givenUp.add(0);
        givenUp.add(1);

        for (long waited = 0; waited < 2 * MINUTE; waited += Ticks.MILLIS) {
            givenUp.tick();
            workload.running().runFor(Ticks.MILLIS);
        }

        assertThat(givenUp.journals()).containsExactly(0);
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
