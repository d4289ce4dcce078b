package quire.feature.tiering.write;

import static quire.model.WatchedFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quire.feature.tiering.bucket.AtOnce;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.bucket.Loan;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectReader;
import quire.feature.tiering.object.Place;
import quire.feature.tiering.object.ReadBack;
import quire.flow.Work;
import quire.model.WatchedFuture;
import quire.model.codec.MalformedException;
import quire.model.entry.BatchView;

/**
 * Downloads extents that will be read in a known order, half an object's worth at a time, with many GETs at once. Those that lie near
 * each other share a GET. It judges nothing: what is refused or fails its checks is left for the caller to ask for again. One call
 * may be under way at a time.
 */
final class ExtentPrefetch {
    private static final int GETS_AT_ONCE = 32;
    private static final int LEAST_GETS_PER_ROUND = 4;

    private static final class Download {
        Place range;

        @Nullable
        ByteBuffer bytes;

        Download(Place range) {
            this.range = range;
        }
    }

    /** An extent, or one block of an extent that is too large for a GET. */
    private static final class Part {
        final Extent whole;
        final Extent extent;

        @Nullable
        Download download;

        Part(Extent whole, Extent extent) {
            this.whole = whole;
            this.extent = extent;
        }
    }

    private final BucketService service;
    private final Predicate<ObjectName> isMissing;
    private final Predicate<ObjectName> mayFail;
    private final int getBytes;
    private final ArrayDeque<Part> ahead = new ArrayDeque<>();
    private Loan loan;

    /**
     * @param isMissing such an object isn't asked for
     * @param mayFail no error for such an object is taken for an outage
     */
    ExtentPrefetch(BucketService service, Predicate<ObjectName> isMissing, Predicate<ObjectName> mayFail) {
        this.service = service;
        this.isMissing = isMissing;
        this.mayFail = mayFail;
        this.getBytes = Math.clamp(
                roundBytes() / LEAST_GETS_PER_ROUND, service.settings().blockBytes(), new ReadBack(service).getBytes());
        this.loan = new Loan(service.bucket(), service.buffers());
    }

    long roundBytes() {
        return service.settings().objectBytes() / 2;
    }

    /** @param extents in the order of the map. They replace those that were expected so far. */
    CompletableFuture<Void> expect(List<Extent> extents) {
        ahead.clear();
        List<Extent> wanted = extents.stream()
                .filter(extent -> !isMissing.test(extent.place().object()))
                .toList();
        Map<Extent, List<Extent>> blocks = new ConcurrentHashMap<>();
        return AtOnce.forEach(
                        wanted.stream().filter(this::isLarge).toList(),
                        GETS_AT_ONCE,
                        service.worker(),
                        large -> butForAnOutage(
                                large.place(),
                                new ObjectReader(service.bucket())
                                        .blocks(large)
                                        .thenAccept(found -> blocks.put(large, found))))
                .thenRun(() -> wanted.forEach(
                        whole -> (isLarge(whole) ? blocks.getOrDefault(whole, List.of()) : List.of(whole))
                                .forEach(part -> ahead.add(new Part(whole, part)))));
    }

    private boolean isLarge(Extent extent) {
        return !extent.isBlock() && extent.place().length() > getBytes;
    }

    private CompletableFuture<Void> butForAnOutage(Place place, CompletableFuture<Void> read) {
        return read.exceptionallyCompose(failure -> Failures.isUnavailable(failure) && !mayFail.test(place.object())
                ? WatchedFuture.failedFuture(failure)
                : completedFuture(null));
    }

    /** Some checked batches, from the one that holds the offset, or none. They last until the next call. */
    CompletableFuture<List<BatchView>> read(Extent whole, long offset) {
        while (ahead.peek() instanceof Part first && isPassed(first, whole, offset)) {
            ahead.remove();
        }
        if (!(ahead.peek() instanceof Part part) || !part.whole.equals(whole)) {
            return completedFuture(List.of());
        }
        return (part.download == null ? downloadNextRound() : WatchedFuture.<Void>completedFuture(null))
                .thenApply(_ -> batchesOf(part, offset));
    }

    private static boolean isPassed(Part part, Extent whole, long offset) {
        return part.whole.equals(whole)
                ? part.extent.span().endOffset() <= offset
                : Extent.ORDER.compare(part.whole, whole) < 0;
    }

    private static List<BatchView> batchesOf(Part part, long offset) {
        try {
            return part.download instanceof Download download && download.bytes instanceof ByteBuffer bytes
                    ? ObjectReader.batchesWithin(part.extent, download.range, bytes).stream()
                            .dropWhile(batch -> batch.endOffset() <= offset)
                            .toList()
                    : List.of();
        } catch (MalformedException damaged) {
            return List.of();
        }
    }

    private CompletableFuture<Void> downloadNextRound() {
        release();
        return AtOnce.forEach(
                planRound().stream()
                        .filter(download -> !isMissing.test(download.range.object()))
                        .toList(),
                GETS_AT_ONCE,
                service.worker(),
                download -> butForAnOutage(
                        download.range,
                        service.budget()
                                .awaitTurn(Work.REWRITE, download.range.length())
                                .thenCompose(_ -> download.range.download(loan))
                                .thenAccept(bytes -> download.bytes = bytes)));
    }

    private List<Download> planRound() {
        List<Download> round = new ArrayList<>();
        Map<ObjectName, Download> latest = new HashMap<>();
        long bytes = 0;
        for (Part part : ahead) {
            if (bytes > roundBytes()) {
                break;
            }
            Place place = part.extent.place();
            Download download = latest.get(place.object());
            if (download != null && mayJoin(download.range, place)) {
                bytes += place.end() - download.range.end();
                download.range = download.range.through(place);
            } else {
                download = new Download(place);
                round.add(download);
                latest.put(place.object(), download);
                bytes += place.length();
            }
            part.download = download;
        }
        return round;
    }

    /** A gap of a block costs about as much as another GET would. */
    private boolean mayJoin(Place range, Place next) {
        int gap = next.position() - range.end();
        return gap >= 0 && gap <= service.settings().blockBytes() && next.end() - range.position() <= getBytes;
    }

    /** Gives back the memory of what has been downloaded. */
    void release() {
        loan.end();
        loan = new Loan(service.bucket(), service.buffers());
    }
}
