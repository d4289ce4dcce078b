package quire.feature.producers;

import java.util.List;
import java.util.stream.Stream;
import quire.model.PieceIds;
import quire.model.codec.ByteWriter;
import quire.model.entry.SavedPiece;
import quire.model.entry.SealedPiece;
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

    /**
     * No backup has every row, so a restored piece says how far its partition's messages go. A producer from before the restore
     * may have written any of them.
     */
    public static SavedPiece asRestored(SavedPiece saved) {
        long maxTimestamp = saved.piece().history().stream()
                .mapToLong(SealedPiece::maxTimestamp)
                .reduce(saved.extent().maxTimestamp(), Math::max);
        if (PieceIds.isAnnex(saved.id()) || saved.extent().endOffset() == 0) {
            return saved;
        }
        int number = Producers.TYPE.section();
        List<ProducerRow> rows = saved.sections().stream()
                .filter(section -> section.number() == number)
                .flatMap(section -> section.fields().structs(ProducerRow::read).stream())
                .toList();
        var out = new ByteWriter().structs(rows, ProducerRow::write);
        ForgottenProducers.ofRestored(maxTimestamp, saved.extent().endOffset()).write(out);
        List<Section> sections = Stream.concat(
                        saved.sections().stream().filter(section -> section.number() != number),
                        Stream.of(new Section(number, out.toArray())))
                .toList();
        return new SavedPiece(
                saved.id(), saved.bornMillis(), saved.piece(), saved.extent(), saved.bytesEver(), sections);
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
