package quire.partition;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.NewerFormatException;
import quire.model.entry.Entry;
import quire.model.entry.FeaturePayload;
import quire.model.entry.Handoff;
import quire.model.entry.Payload;
import quire.model.entry.Section;
import quire.spi.JournalStateMachine;
import quire.spi.JournalStateMachine.Arrival;
import quire.spi.JournalStateMachine.Scope;
import quire.spi.JournalView;
import quire.spi.StateMachineType;

/**
 * Runs the features' state machines of one journal, and keeps their sections apart. A section that no machine here owns is
 * an error: going on without it would leave this replica with another state than its peers.
 *
 * <pre>
 * format (4), count (4), then for each machine:  its section's number (1), a structure
 * </pre>
 */
final class JournalMachines {
    private final List<StateMachineType<?>> types;
    private final @Nullable JournalStateMachine[] bySection =
            new JournalStateMachine[StateMachineType.LAST_SECTION + 1];

    /** That of the latest epoch. */
    private int format;

    /** Those that the latest epoch's leader had too. */
    private JournalStateMachine[] running = {};

    JournalMachines(List<StateMachineType<?>> types) {
        this.types = types;
    }

    /** Apart from the constructor, so that a machine may look up those listed before it. */
    void start(JournalView journal) {
        for (StateMachineType<?> type : types) {
            if (bySection[type.section()] != null) {
                throw new IllegalArgumentException("two state machines have section " + type.section());
            }
            bySection[type.section()] = type.factory().apply(journal);
        }
        setFormat(Payload.EpochStart.FORMAT);
    }

    int format() {
        return format;
    }

    void setFormat(int latest) {
        if (latest > Payload.EpochStart.FORMAT) {
            throw new NewerFormatException("a journal in format " + latest);
        }
        format = latest;
        running = types.stream()
                .filter(type -> type.sinceFormat() <= latest)
                .map(this::get)
                .toArray(JournalStateMachine[]::new);
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    <M extends JournalStateMachine> M get(StateMachineType<M> type) {
        return (M) ownerOf(type.section());
    }

    private JournalStateMachine ownerOf(int section) {
        if (section >= 0 && section < bySection.length && bySection[section] instanceof JournalStateMachine machine) {
            return machine;
        }
        throw new NewerFormatException("section " + section + " of a journal's state");
    }

    void apply(Entry entry) {
        for (JournalStateMachine machine : running) {
            machine.apply(entry);
        }
    }

    void applyBatch(Entry entry, Payload.Batch batch, int sizeBytes) {
        for (JournalStateMachine machine : running) {
            machine.applyBatch(entry, batch.partitionId(), batch.bytes(), sizeBytes);
        }
    }

    void onTrimmed(long pieceId, long nowMillis) {
        for (JournalStateMachine machine : running) {
            machine.onTrimmed(pieceId, nowMillis);
        }
    }

    void onDeleted(long pieceId, long nowMillis) {
        for (JournalStateMachine machine : running) {
            machine.onDeleted(pieceId, nowMillis);
        }
    }

    /** By piece. One that a machine holds back is left out. */
    Map<Long, List<Section>> exportPieces(Set<Long> pieceIds, long nowMillis) {
        return exportPieces(pieceIds, nowMillis, JournalStateMachine::exportPieces);
    }

    Map<Long, List<Section>> exportPieces(
            Set<Long> pieceIds, long nowMillis, BiConsumer<JournalStateMachine, JournalStateMachine.Departures> how) {
        Map<Long, List<Section>> sections = new HashMap<>();
        pieceIds.forEach(id -> sections.put(id, new ArrayList<>()));
        for (StateMachineType<?> type : types) {
            var export = new Export(Collections.unmodifiableSet(pieceIds), nowMillis, new HashMap<>(), sections);
            how.accept(get(type), export);
            export.written.forEach((id, out) -> {
                if (sections.get(id) instanceof List<Section> ofPiece) {
                    ofPiece.add(new Section(type.section(), out.toArray()));
                }
            });
        }
        return sections;
    }

    private record Export(
            Set<Long> pieceIds, long nowMillis, Map<Long, ByteWriter> written, Map<Long, List<Section>> leaving)
            implements JournalStateMachine.Departures {
        @Override
        public ByteWriter section(long pieceId) {
            return written.computeIfAbsent(pieceId, _ -> new ByteWriter());
        }

        @Override
        public void holdBack(long pieceId) {
            leaving.remove(pieceId);
        }
    }

    List<Section> entriesForBackup() {
        return types.stream()
                .flatMap(type -> get(type).entriesForBackup().stream()
                        .map(entry -> new Section(
                                type.section(),
                                new ByteWriter().oneOf(type.entryKinds(), entry).toArray())))
                .toList();
    }

    FeaturePayload entryFromBackup(Section saved) {
        StateMachineType<?> owner = types.stream()
                .filter(type -> type.section() == saved.number())
                .findFirst()
                .orElseThrow(() -> new NewerFormatException("section " + saved.number() + " of a backup"));
        return new ByteReader(saved.bytes()).oneOf(owner.entryKinds());
    }

    void requireKnownSections(List<Handoff> handoffs) {
        handoffs.forEach(handoff -> handoff.sections().forEach(section -> ownerOf(section.number())));
    }

    /** A piece that isn't in the journal yet, and the rows that it brings. */
    record Newcomer(Partition piece, List<Section> sections) {
        private Arrival arrivalAt(int number) {
            return new Arrival(
                    piece,
                    sections.stream()
                            .filter(section -> section.number() == number)
                            .findFirst()
                            .map(Section::fields)
                            .orElse(null));
        }
    }

    void importPieces(Entry entry, Collection<Newcomer> newcomers) {
        for (StateMachineType<?> type : types) {
            if (type.sinceFormat() <= format) {
                List<Arrival> arrivals = newcomers.stream()
                        .map(each -> each.arrivalAt(type.section()))
                        .toList();
                get(type).importPieces(entry, arrivals);
            }
        }
    }

    void write(ByteWriter out, Scope scope) {
        out.int32(format)
                .list(
                        types.stream().filter(type -> !get(type).isUnused()).toList(),
                        (type, o) -> o.int8(type.section()).struct(get(type), (each, _) -> each.write(o, scope)));
    }

    /** Reads what was written to each in turn: the whole, and then its changes. */
    void read(List<ByteReader> parts) {
        Map<JournalStateMachine, List<ByteBuffer>> sections = new LinkedHashMap<>();
        for (ByteReader in : parts) {
            int partsFormat = in.int32();
            if (partsFormat != format) {
                setFormat(partsFormat);
            }
            for (int count = in.count(); count > 0; count--) {
                int number = in.int8();
                ByteBuffer section = in.view(); // Without a sound length it is damage, rather than news.
                sections.computeIfAbsent(ownerOf(number), _ -> new ArrayList<>())
                        .add(section);
            }
        }
        sections.forEach((machine, inTurn) -> {
            machine.expect(inTurn.stream().mapToInt(ByteBuffer::remaining).reduce(0, Math::addExact));
            inTurn.forEach(section -> machine.read(ByteReader.ofFields(section)));
        });
    }
}
