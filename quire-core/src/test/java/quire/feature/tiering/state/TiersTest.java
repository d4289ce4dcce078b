package quire.feature.tiering.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Place;
import quire.feature.tiering.object.Span;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.partition.JournalState;

class TiersTest {
    private static final long ID = 7;
    private static final long BORN = 1000;
    private static final int BATCH_BYTES = BatchBytes.HEADER_BYTES;

    private final JournalState state = new JournalState();
    private final Tiers tiers = state.machine(Tiers.TYPE);

    TiersTest() {
        apply(new Payload.EpochStart());
        for (int offset = 0; offset < 10; offset++) {
            BatchBytes batch = BatchBytes.around(new byte[0], 1, 0);
            batch.stamp(offset, 2);
            apply(new Payload.Batch(ID, batch));
        }
    }

    private void apply(Payload payload) {
        state.apply(new Entry(state.position(), 2, BORN, payload));
    }

    private List<Extent> directory(int epoch, long born, long from, long to) {
        var span = new Span(from, to, from * BATCH_BYTES, to * BATCH_BYTES, 0, 0, 0, 0, 0);
        return List.of(new Extent(
                new PieceKey(ID, born), span, new Place(new ObjectName(1, 0, epoch, 0, state.position()), 0, 10), 0));
    }

    private ObjectName tier(int epoch, long born, long from, long to) {
        List<Extent> directory = directory(epoch, born, from, to);
        apply(TierEntry.Tiered.of(directory));
        return Extent.objectOf(directory);
    }

    private ObjectName tierUnproven(long from, long to) {
        List<Extent> directory = directory(2, BORN, from, to);
        apply(TierEntry.Tiered.unproven(directory));
        return Extent.objectOf(directory);
    }

    @Test
    void theMarkCoversNeitherEarlierObjectsNorOneWhoseProofIsMissing() {
        ObjectName early = tier(2, BORN, 0, 2);
        List<ObjectName> later = List.of(tierUnproven(2, 4), tierUnproven(4, 6), tierUnproven(6, 8));
        apply(new TierEntry.Proven(later.get(0)));
        apply(new TierEntry.Proven(later.get(2)));

        assertThat(tiers.proofs().covers(early)).isFalse();
        assertThat(later).map(tiers.proofs()::covers).containsExactly(true, false, true);
        assertThat(tiers.upToUnproven(Objects.requireNonNull(state.partition(ID))))
                .isEqualTo(new Payload.Eviction(ID, 4, 4L * BATCH_BYTES));
    }

    @Test
    void aRebuiltMapOrAnUploadOfTheOldKindEndsTheMark() {
        ObjectName first = tierUnproven(0, 2);
        apply(new TierEntry.Proven(first));
        ObjectName old = tier(2, BORN, 2, 4);
        ObjectName last = tierUnproven(4, 6);
        apply(new TierEntry.Proven(last));
        assertThat(List.of(first, old, last)).map(tiers.proofs()::covers).containsExactly(false, false, true);

        apply(new TierEntry.MapRebuilt(List.of(), 0, List.of()));
        assertThat(tiers.proofs().covers(last)).isFalse();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a gap, 2, 5, 8",
        "an overlap, 2, 3, 8",
        "a repeat, 2, 0, 4",
        "uncommitted offsets, 2, 4, 11",
        "an earlier epoch, 1, 4, 8"
    })
    void anObjectThatDoesNotContinueItsPieceInItsOwnEpochIsIgnored(String flaw, int epoch, long from, long to) {
        tier(2, BORN, 0, 4);
        TierMap before = tiers.map();
        tier(epoch, BORN, from, to);
        assertThat(tiers.map()).as(flaw).isEqualTo(before);
        assertThat(tiers.tieredOffset(ID)).isEqualTo(4);
    }

    @Test
    void anObjectMayLeaveOutWhatHasBeenTrimmed() {
        tier(2, BORN, 0, 4);
        apply(new Payload.Trims(List.of(new Payload.Trim(ID, 6, 6L * BATCH_BYTES, 0, 2))));
        tier(2, BORN, 6, 9);
        assertThat(tiers.tieredOffset(ID)).isEqualTo(9);
        assertThat(tiers.liveBytes()).isEqualTo(3L * BATCH_BYTES);
        assertThat(tiers.storedBytes()).isEqualTo(7L * BATCH_BYTES);
    }

    @Test
    void anExtentOfAnEarlierPieceWithTheSameIdIsListedAsDead() {
        tier(2, BORN - 1, 0, 4);
        assertThat(tiers.tieredOffset(ID)).isZero();
        assertThat(tiers.map().recentOf(new PieceKey(ID, BORN))).isEmpty();
        assertThat(tiers.map().recentOf(new PieceKey(ID, BORN - 1))).hasSize(1);
    }

    @Test
    void aChangeThatWasMadeFromAnOlderMapIsIgnored() {
        tier(2, BORN, 0, 4);
        var change = new TierEntry.MapChanged(
                0,
                0,
                1,
                List.of(new Run(new ObjectName(1, 0, 2, 0, 99), 0, 9, 1, ID, ID)),
                0,
                0,
                PassMarks.NONE,
                List.of());
        apply(change);
        tier(2, BORN, 4, 8);
        apply(change);
        assertThat(tiers.map().recent()).hasSize(1);
        assertThat(tiers.map().version()).isEqualTo(1);
    }

    @Test
    void checkpointsOfTheChangesGiveTheWholeState() {
        JournalState restored = JournalState.decode(state.encode());
        List<Runnable> steps = List.of(
                () -> tierUnproven(0, 8),
                () -> apply(new Payload.Evictions(List.of(new Payload.Eviction(ID, 5, 5L * BATCH_BYTES)))),
                () -> apply(new Payload.Trims(List.of(new Payload.Trim(ID, 6, 6L * BATCH_BYTES, 0, 2)))),
                () -> apply(new Payload.DeletePartitions(List.of(ID))));
        List<Long> localBatches = new ArrayList<>();
        for (Runnable step : steps) {
            step.run();
            restored.applyChanges(ByteBuffer.wrap(state.takeChanges()));
            assertThat(restored.encode()).isEqualTo(state.encode());
            localBatches.add(restored.localBytes() / BATCH_BYTES);
        }
        assertThat(localBatches).containsExactly(10L, 5L, 4L, 0L);
    }

    @Test
    void aLongQueueOfRetirementsStaysBoundedAndNeverLetsAnObjectGoSooner() {
        Retirements queue = Retirements.NONE;
        for (int i = 1; i <= 1000; i++) {
            queue = queue.with(new Retirements.Stretch(i, i, i));
        }
        assertThat(queue.waiting()).hasSizeLessThan(300);
        for (int time = 0; time <= 1000; time++) {
            assertThat(queue.endBefore(Long.MAX_VALUE, time)).isLessThanOrEqualTo(time);
        }
        assertThat(queue.endBefore(Long.MAX_VALUE, 1000)).isEqualTo(1000);
        assertThat(queue.endBefore(1000, Long.MAX_VALUE)).isEqualTo(999);
    }
}
