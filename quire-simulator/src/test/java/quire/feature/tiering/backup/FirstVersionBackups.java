package quire.feature.tiering.backup;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import quire.feature.tiering.state.DroppedPieces;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;

/** Takes from backups what cluster version 1 didn't write, since no node runs at that version any more. */
public final class FirstVersionBackups {
    private FirstVersionBackups() {}

    public static void rewrite(Map<String, byte[]> objects, byte[] catalogSecret) {
        objects.replaceAll((key, bytes) -> {
            if (!key.startsWith("backup/")) {
                return bytes;
            }
            boolean isCatalog = key.contains("/catalog/");
            byte[] secret = isCatalog ? catalogSecret : BackupCipher.NO_SECRET;
            var in = new ByteReader(BackupCipher.open(key, ByteBuffer.wrap(bytes), secret));
            ByteWriter out = isCatalog
                    ? new ByteWriter().struct(older(in.struct(SavedCatalog::read)), SavedCatalog::write)
                    : new ByteWriter().struct(older(in.struct(Manifest::read)), Manifest::write);
            return BackupCipher.seal(key, out.toArray(), secret).array();
        });
    }

    private static SavedCatalog older(SavedCatalog saved) {
        return new SavedCatalog(
                saved.journals(),
                saved.nextTopicNumber(),
                saved.nextProducerId(),
                saved.offsetFloor(),
                saved.restoration(),
                saved.rows(),
                0,
                List.of());
    }

    private static Manifest older(Manifest saved) {
        return new Manifest(
                saved.completeMillis(),
                saved.nextSequence(),
                saved.tiers(),
                saved.recent(),
                saved.pieces(),
                saved.copies(),
                saved.entries(),
                0,
                Removals.UNKNOWN,
                DroppedPieces.Listed.NONE);
    }
}
