package quire.feature.producers;

import java.util.List;
import java.util.stream.Stream;
import quire.model.codec.ByteWriter;
import quire.model.entry.Section;

/**
 * Producers' rows in a backup, by which a restored partition recognises retries. They are laid out as in a handoff, but name no archive.
 */
public final class SavedProducers {
    private SavedProducers() {}

    static ByteWriter write(List<ProducerRow> rows, ByteWriter out) {
        ForgottenProducers.NONE.write(out.structs(rows, ProducerRow::write));
        return out;
    }

    /** A piece's sections, for a backup that has only these of its offsets. A row that named another batch would confirm a lost one. */
    public static List<Section> cutTo(long from, long to, List<Section> sections) {
        return sections.stream()
                .flatMap(section ->
                        section.number() == Producers.TYPE.section() ? cutTo(from, to, section) : Stream.of(section))
                .toList();
    }

    private static Stream<Section> cutTo(long from, long to, Section section) {
        List<ProducerRow> rows = section.fields().structs(ProducerRow::read).stream()
                .map(row ->
                        ProducerHistory.handedOff(row, 0, 0).within(from, to).toHandOff(row.id(), 0))
                .filter(row -> !row.batches().isEmpty())
                .toList();
        return rows.isEmpty()
                ? Stream.empty()
                : Stream.of(new Section(
                        section.number(), write(rows, new ByteWriter()).toArray()));
    }
}
