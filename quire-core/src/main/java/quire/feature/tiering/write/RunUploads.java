package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.map.MapRunWriter;
import quire.feature.tiering.object.Envelope;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.state.Run;

/** Writes extents that come in order into runs, and uploads each as it fills. */
final class RunUploads {
    /** About 10 MB, in a tree of two levels. */
    static final int FULL_ROWS = MapRunWriter.FAN_OUT * (MapRunWriter.FAN_OUT - 32);

    private final LeaderTerm term;
    private final List<Run> uploaded = new ArrayList<>();
    private @Nullable MapRunWriter writer;
    private int rows;
    private long firstPieceId;
    private long lastPieceId;

    RunUploads(LeaderTerm term) {
        this.term = term;
    }

    void add(Extent extent) {
        if (writer == null) {
            writer = new MapRunWriter(term.newName(), MapRunWriter.FAN_OUT);
            rows = 0;
            firstPieceId = extent.piece().pieceId();
        }
        writer.add(extent);
        rows++;
        lastPieceId = extent.piece().pieceId();
    }

    CompletableFuture<Void> uploadIfFull() {
        return rows < FULL_ROWS ? completedFuture(null) : upload();
    }

    CompletableFuture<List<Run>> finish() {
        return upload().thenApply(_ -> uploaded);
    }

    /** All of it is read back, since it is small and is about to replace the only other copy. */
    private CompletableFuture<Void> upload() {
        if (writer == null) {
            return completedFuture(null);
        }
        Envelope.Sealed sealed = writer.finish();
        writer = null;
        var run = new Run(
                sealed.name(), sealed.root().position(), sealed.root().length(), rows, firstPieceId, lastPieceId);
        return sealed.upload(term.bucket.bucket())
                .thenCompose(_ -> new MapScan(term, List.of(run), List.of()).forEach(_ -> {}))
                .thenRun(() -> uploaded.add(run));
    }
}
