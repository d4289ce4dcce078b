package quire.feature.tiering.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.PieceKey;
import quire.feature.tiering.object.Place;
import quire.feature.tiering.object.Span;
import quire.feature.tiering.state.DroppedPieces;
import quire.feature.tiering.state.PassMarks;
import quire.feature.tiering.state.Run;
import quire.feature.tiering.state.TierEntry;
import quire.feature.tiering.state.Tiers;
import quire.model.Piece;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.MalformedException;
import quire.model.entry.SavedPiece;
import quire.model.entry.SealedPiece;
import quire.model.entry.Section;
import quire.model.metadata.CatalogImage;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Lineage;
import quire.model.metadata.Member;
import quire.model.metadata.Restoration;
import quire.model.metadata.Topic;
import quire.partition.JournalState;

/** The target of {@code bin/fuzz backup}. An input goes to every parser of backups, as if its checksum had been right. */
public class BackupFormatFuzzTest {
    private static final String KEY = new BackupName(3, 70, 5000, 9000, 0).text();

    private static final List<Consumer<byte[]>> PARSERS = List.of(
            bytes -> {
                Manifest manifest = new ByteReader(bytes).struct(Manifest::read);
                var _ = manifest.legacy().copies().stream()
                        .map(Manifest.CopyObject::name)
                        .toList();
                var _ = BackupLoader.entriesOf(manifest, new JournalState());
            },
            bytes -> new ByteReader(bytes).struct(SavedCatalog::read),
            bytes -> BackupCipher.open(KEY, ByteBuffer.wrap(bytes), BackupCipher.NO_SECRET),
            bytes -> {
                var _ = BackupName.parse(new String(bytes, UTF_8), 1)
                        .orElseThrow(() -> new MalformedException("not a backup's name"));
            });

    /** One for each parser. */
    private static List<byte[]> soundInputs() {
        var topic = new Topic("shop.orders", 1, 2, 0, new int[2], Map.of(Topic.RETENTION_MS, "5"));
        var object = new ObjectName(1, 0, 3, 4, 5);
        List<Extent> extents = List.of(new Extent(
                new PieceKey(topic.partitionId(0), 7),
                new Span(0, 9, 0, 900, 8, 9, 3, 3, 9),
                new Place(object, 80, 950),
                0));
        List<SavedPiece> pieces = Stream.of(0, 1)
                .map(index -> new SavedPiece(
                        topic.partitionId(index),
                        7,
                        Piece.FIRST,
                        new SealedPiece(0, 0, 0, 9, 900, 8, 9, 3, 3),
                        900,
                        List.of()))
                .toList();
        var entry = new Section(
                Tiers.TYPE.section(),
                new ByteWriter()
                        .oneOf(TierEntry.KINDS, new TierEntry.ObjectsDeleted(1))
                        .toArray());
        var manifest = new Manifest(
                9000,
                6,
                new TierEntry.Restored(List.of(new Run(object, 80, 99, 1, 0, 9)), 900, 0, new PassMarks(1, 2, 3, 4)),
                List.of(extents),
                pieces,
                List.of(new Manifest.CopyObject(9, extents)),
                List.of(entry),
                3,
                new Removals(1, List.of(new Removals.Removal(1, 8, false, 70)), List.of(new Removals.Unsaved(1, 70))),
                new DroppedPieces.Listed(2, List.of(new DroppedPieces.Dropped(1, 0, 9, 7))));
        var catalog = new SavedCatalog(
                List.of(new JournalRow(
                        0, 1, 3, 0, List.of(0), List.of(new Member(0, 4, 1)), JournalRow.NOBODY, 0, JournalKind.QUIET)),
                2,
                3,
                4,
                new Restoration(false, 5, List.of(new Restoration.Source(6, "old/")), true),
                new CatalogImage.Rows(List.of(topic), List.of(), List.of(), List.of()),
                3,
                List.of(new Lineage.Skip(7, 9)));
        return List.of(
                new ByteWriter().struct(manifest, Manifest::write).toArray(),
                new ByteWriter().struct(catalog, SavedCatalog::write).toArray(),
                BackupCipher.seal(KEY, new byte[20], BackupCipher.NO_SECRET).array(),
                KEY.getBytes(UTF_8));
    }

    @Test
    void damagedBackupsAreRefusedAsMalformedOrDoNoHarm() {
        var random = new SplittableRandom(1);
        for (int parser = 0; parser < PARSERS.size(); parser++) {
            byte[] sound = soundInputs().get(parser);
            int refused = 0;
            for (int input = 0; input < 10_000; input++) {
                byte[] damaged = Arrays.copyOf(sound, input % 10 == 0 ? random.nextInt(1, sound.length) : sound.length);
                for (int blows = random.nextInt(1, 4); blows > 0; blows--) {
                    damaged[random.nextInt(damaged.length)] = (byte) (random.nextBoolean() ? 0 : random.nextInt());
                }
                refused += refuses(PARSERS.get(parser), damaged) ? 1 : 0;
            }
            assertThat(refuses(PARSERS.get(parser), sound)).isFalse();
            assertThat(refused).isGreaterThan(1000);
        }
    }

    public static void fuzzerInitialize(String[] folder) throws IOException {
        for (byte[] sound : soundInputs()) {
            Files.write(Path.of(folder[0], "seed-" + sound.length), sound);
        }
    }

    public static void fuzzerTestOneInput(byte[] input) {
        for (Consumer<byte[]> parser : PARSERS) {
            var _ = refuses(parser, input);
        }
    }

    private static boolean refuses(Consumer<byte[]> parser, byte[] input) {
        try {
            parser.accept(input);
            return false;
        } catch (MalformedException _) {
            return true;
        }
    }
}
