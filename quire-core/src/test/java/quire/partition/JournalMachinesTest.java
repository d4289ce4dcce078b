package quire.partition;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Kinds;
import quire.model.codec.NewerFormatException;
import quire.model.entry.BatchBytes;
import quire.model.entry.Entry;
import quire.model.entry.FeaturePayload;
import quire.model.entry.Handoff;
import quire.model.entry.Payload;
import quire.model.entry.SavedPiece;
import quire.model.metadata.Route;
import quire.registry.StateMachines;
import quire.spi.JournalStateMachine;
import quire.spi.SparseRows;
import quire.spi.StateMachineType;

class JournalMachinesTest {
    private static final long ORDERS = 1L << 20;
    private static final Route MOVED = new Route(ORDERS, 1, 8, 7, 0, 0);
    private static final int BATCH_BYTES = BatchBytes.HEADER_BYTES;
    private static final long MOST_THAT_TRAVELS = 1000;

    private record Add(long pieceId, long bytes) implements FeaturePayload {
        @Override
        public int fieldBytes() {
            return 16;
        }
    }

    private static final StateMachineType<ByteCounts> COUNTS =
            new StateMachineType<>(15, kindsWith(240), List.of(), _ -> new ByteCounts());

    private static final class ByteCounts implements JournalStateMachine {
        final SparseRows<Long> rows = new SparseRows<>((row, out) -> out.int64(row), ByteReader::int64);
        final List<Long> trimmed = new ArrayList<>();
        Runnable beforeImport = () -> {};

        private void add(long pieceId, long bytes) {
            rows.put(pieceId, bytes + (rows.get(pieceId) instanceof Long before ? before : 0));
        }

        @Override
        public void apply(Entry entry) {
            if (entry.payload() instanceof Add(long pieceId, long bytes)) {
                add(pieceId, bytes);
            }
        }

        @Override
        public void applyBatch(Entry entry, long pieceId, BatchBytes header, int sizeBytes) {
            add(pieceId, sizeBytes);
        }

        @Override
        public void onTrimmed(long pieceId, long nowMillis) {
            trimmed.add(pieceId);
        }

        @Override
        public void onDeleted(long pieceId, long nowMillis) {
            rows.remove(pieceId);
        }

        @Override
        public void exportPieces(Departures departures) {
            for (long id : departures.pieceIds()) {
                if (rows.get(id) instanceof Long bytes) {
                    departures.section(id).int64(bytes);
                    if (bytes > MOST_THAT_TRAVELS) {
                        departures.holdBack(id);
                    }
                }
            }
        }

        @Override
        public void importPieces(Entry entry, List<Arrival> arrivals) {
            beforeImport.run();
            for (Arrival arrival : arrivals) {
                if (arrival.section() instanceof ByteReader in) {
                    rows.put(arrival.pieceId(), in.int64());
                }
            }
        }

        @Override
        public void write(ByteWriter out, Scope scope) {
            rows.write(out, scope);
        }

        @Override
        public void read(ByteReader in) {
            rows.read(in);
        }
    }

    private final JournalState state = withCounts();

    @Test
    void aMachineSeesBatchesItsOwnEntriesTrimsAndDeletions() {
        write(state, ORDERS);
        apply(state, new Add(ORDERS, 5));
        apply(state, new Payload.Trims(List.of(new Payload.Trim(ORDERS, 1, BATCH_BYTES, 0, 1))));

        assertThat(state.machine(COUNTS).rows.get(ORDERS)).isEqualTo(BATCH_BYTES + 5);
        assertThat(state.machine(COUNTS).trimmed).containsExactly(ORDERS);

        apply(state, new Payload.DeletePartitions(List.of(ORDERS)));

        assertThat(state.machine(COUNTS).rows.size()).isZero();
    }

    @Test
    void checkpointsOfChangesAddUpToTheWholeThoughCopiesAreTakenBetweenThem() {
        var random = new Random(1);
        JournalState restored = withCounts();
        for (int step = 0; step < 2000; step++) {
            long id = ORDERS + random.nextInt(20);
            switch (random.nextInt(8)) {
                case 0 -> apply(state, new Payload.DeletePartitions(List.of(id)));
                case 1 -> assertHasSameRows(copyOf(state.encode()));
                case 2 -> {
                    restored.applyChanges(ByteBuffer.wrap(state.takeChanges()));
                    assertHasSameRows(restored);
                }
                default -> write(state, id);
            }
        }
    }

    @Test
    void idleRowsAddNothingToACheckpointOfChanges() {
        write(state, ORDERS);
        state.takeChanges();

        assertThat(state.takeChanges()).hasSameSizeAs(withCounts().takeChanges());
    }

    @Test
    void aPiecesRowsFollowItToItsNextJournal() {
        write(state, ORDERS);
        JournalState target = withCounts();

        apply(target, new Payload.ContinuePieces(sealAndHandOff()));

        assertThat(target.machine(COUNTS).rows.get(MOVED.pieceId())).isEqualTo(BATCH_BYTES);
    }

    @Test
    void noReaderFindsAMovedPieceBeforeItsRowsHaveCome() {
        write(state, ORDERS);

        assertShownOnlyWithItsRows(new Payload.ContinuePieces(sealAndHandOff()), MOVED.pieceId());
    }

    @Test
    void noReaderFindsARestoredPieceBeforeItsRowsHaveCome() {
        write(state, ORDERS);
        Partition piece = requireNonNull(state.partition(ORDERS));
        var saved = new SavedPiece(
                ORDERS,
                piece.bornMillis(),
                piece.piece(),
                piece.asSealedPiece(0),
                piece.bytesEver(),
                requireNonNull(state.sectionsForBackup(Set.of(ORDERS), 0).get(ORDERS)));

        assertShownOnlyWithItsRows(new Payload.RestorePieces(List.of(saved)), ORDERS);
    }

    private static void assertShownOnlyWithItsRows(Payload arrival, long pieceId) {
        JournalState target = withCounts();
        target.machine(COUNTS).beforeImport =
                () -> assertThat(target.partition(pieceId)).isNull();

        apply(target, arrival);

        assertThat(target.partition(pieceId)).isNotNull();
        assertThat(target.machine(COUNTS).rows.get(pieceId)).isEqualTo(BATCH_BYTES);
    }

    @Test
    void aPieceWithoutRowsHandsOffNoSection() {
        apply(state, new Payload.OpenPartitions(List.of(ORDERS)));

        assertThat(sealAndHandOff().getFirst().sections()).noneMatch(section -> section.number() == COUNTS.section());
    }

    @Test
    void aPieceThatAMachineHoldsBackHasNoHandoff() {
        write(state, ORDERS);
        apply(state, new Add(ORDERS, MOST_THAT_TRAVELS));

        assertThat(sealAndHandOff()).isEmpty();
    }

    @Test
    void anUnknownSectionIsRefusedInAStateAndInAHandoff() {
        write(state, ORDERS);
        var older = new JournalState();
        var continued = new Payload.ContinuePieces(sealAndHandOff());

        assertThatThrownBy(() -> JournalState.decode(state.encode()))
                .isInstanceOf(NewerFormatException.class)
                .hasMessageContaining("section 15");
        assertThatThrownBy(() -> apply(older, continued)).isInstanceOf(NewerFormatException.class);
        assertThat(older.partitionCount()).isZero();
    }

    @Test
    void anEpochInANewerFormatIsRefused() {
        assertThatThrownBy(() -> apply(state, new Payload.EpochStart(1, Payload.EpochStart.FORMAT + 1)))
                .isInstanceOf(NewerFormatException.class);
    }

    @Test
    void aMachineSeesNothingOfAnEpochWhoseLeaderLackedItEvenAfterARestart() {
        apply(state, new Payload.EpochStart(1, 0));
        write(state, ORDERS);
        JournalState restarted = copyOf(state.encode());
        write(restarted, ORDERS);
        apply(restarted, new Payload.EpochStart(2));
        write(restarted, ORDERS);

        assertThat(restarted.machine(COUNTS).rows.get(ORDERS)).isEqualTo(BATCH_BYTES);
    }

    @Test
    void aMachineMayUseNeitherAnothersKindsNorItsSection() {
        assertThatThrownBy(() -> new StateMachineType<>(15, kindsWith(239), List.of(), _ -> new ByteCounts()))
                .hasMessageContaining("begin at 240");
        assertThatThrownBy(() -> new JournalState(List.of(COUNTS, COUNTS))).hasMessageContaining("section 15");
    }

    private void assertHasSameRows(JournalState other) {
        SparseRows<Long> expected = state.machine(COUNTS).rows;
        SparseRows<Long> actual = other.machine(COUNTS).rows;
        assertThat(actual.size()).isEqualTo(expected.size());
        expected.keys().forEach(key -> assertThat(actual.get(key)).isEqualTo(expected.get(key)));
    }

    private List<Handoff> sealAndHandOff() {
        apply(state, new Payload.SealPieces(List.of(ORDERS)));
        return Handoffs.of(state, List.of(MOVED), 0);
    }

    private static Kinds<FeaturePayload> kindsWith(int number) {
        return new Kinds<FeaturePayload>("test entry")
                .add(
                        number,
                        Add.class,
                        (add, out) -> out.int64(add.pieceId).int64(add.bytes),
                        in -> new Add(in.int64(), in.int64()));
    }

    private static JournalState withCounts() {
        return new JournalState(
                Stream.concat(StateMachines.ALL.stream(), Stream.of(COUNTS)).toList());
    }

    private static JournalState copyOf(byte[] encoded) {
        JournalState copy = withCounts();
        copy.applyChanges(ByteBuffer.wrap(encoded));
        return copy;
    }

    private static void write(JournalState journal, long pieceId) {
        byte[] batch = BatchBytes.around(new byte[0], 1, 0).array();
        new BatchBytes(batch).stamp(journal.nextOffset(pieceId), 0);
        apply(journal, new Payload.Batch(pieceId, new BatchBytes(batch)));
    }

    private static void apply(JournalState journal, Payload payload) {
        journal.apply(new Entry(journal.position(), 0, 0, payload));
    }
}
