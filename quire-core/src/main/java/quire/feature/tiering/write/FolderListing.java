package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongPredicate;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ReadBack;

/** Lists a journal's objects. The listing may leave some out, so nothing is taken for absent on its word. */
final class FolderListing {
    record Found(ObjectName name, long sizeBytes) {
        /** Empty if the object is gone or damaged, or has no messages. */
        CompletableFuture<List<Extent>> directory(LeaderTerm term) {
            term.requireLeading();
            return new ReadBack(term.bucket).directory(name, sizeBytes);
        }
    }

    private FolderListing() {}

    /** The visitor gets a page at a time. Keys that aren't objects' names are passed over. */
    static CompletableFuture<Void> forEachPage(
            LeaderTerm term, LongPredicate isSourceWanted, Function<List<Found>, CompletableFuture<?>> visitor) {
        return term.forEach(folders(term, isSourceWanted), folder -> forEachPageOf(term, folder, visitor));
    }

    /** @param isSourceWanted picks, by their ids, the restored cluster's predecessors whose objects are listed too */
    static List<String> folders(LeaderTerm term, LongPredicate isSourceWanted) {
        List<String> folders = new ArrayList<>(List.of(ObjectName.folder(term.clusterId(), term.journal.id())));
        term.restoration().sources().stream()
                .filter(source -> isSourceWanted.test(source.clusterId()))
                .flatMap(source -> ObjectName.folders(source.clusterId(), term.journal.id()))
                .forEach(folders::add);
        return folders;
    }

    private static CompletableFuture<Void> forEachPageOf(
            LeaderTerm term, String folder, Function<List<Found>, CompletableFuture<?>> visitor) {
        var after = new AtomicReference<>("");
        return term.repeat(() -> term.bucket
                .bucket()
                .list(folder, Objects.requireNonNull(after.get()))
                .thenCompose(page -> {
                    if (page.isEmpty()) {
                        return completedFuture(false);
                    }
                    after.set(page.getLast().key());
                    List<Found> found = page.stream()
                            .flatMap(listed ->
                                    ObjectName.parse(listed.key())
                                            .map(name -> new Found(name, listed.sizeBytes()))
                                            .stream())
                            .toList();
                    return visitor.apply(found).thenApply(_ -> true);
                }));
    }
}
