package quire.http.admin;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.bucket.BucketAddress;
import quire.feature.tiering.backup.BackupService;
import quire.feature.tiering.bucket.BucketService;
import quire.feature.tiering.bucket.Failures;
import quire.feature.tiering.read.TierVerifier;
import quire.feature.tiering.read.TierVerifier.Cursor;
import quire.feature.tiering.status.TierInspector;
import quire.feature.tiering.status.TierStatus;
import quire.http.ApiException;
import quire.http.NodeView;
import quire.http.Request;
import quire.http.Response;
import quire.http.report.VerifyReport;
import quire.model.PieceIds;

/** The HTTP API's calls about the bucket. They block. */
public final class BucketRoutes {
    private static final int STUCK_AFTER_SECONDS = 5;

    private final NodeView node;

    /** One of the steps reads all compacted topics back. */
    private final LongSteps takingOver = new LongSteps(Duration.ofSeconds(10));

    private @Nullable RestoreRun restore;

    public BucketRoutes(NodeView node) {
        this.node = node;
    }

    /** Empty on a node without a bucket. */
    public static Optional<TierStatus> statusOf(NodeView node) {
        return node.broker()
                .service(TierInspector.class)
                .status()
                .orTimeout(STUCK_AFTER_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    public Response status() {
        return Response.json(statusOf(node).orElseThrow(this::noBucket));
    }

    private ApiException noBucket() {
        return new ApiException(
                ApiException.CONFLICT, "node " + node.broker().nodeId() + " has no bucket; see the bucket.* settings");
    }

    private void requireBucket() {
        if (!node.broker().service(BucketService.class).isSet()) {
            throw noBucket();
        }
    }

    public Response verify(Request request) {
        requireBucket();
        int journal = request.number("journal");
        TierVerifier.Stretch stretch;
        try {
            stretch = node.broker()
                    .service(TierInspector.class)
                    .verify(journal, cursor(request.has("from") ? request.text("from") : ""), request.flag("quick"))
                    .join()
                    .orElseThrow(() ->
                            new ApiException(ApiException.NOT_FOUND, "this node has no replica of journal " + journal));
        } catch (CompletionException e) {
            throw new ApiException(ApiException.UNAVAILABLE, Failures.describe(e));
        }
        return Response.json(new VerifyReport(
                stretch.extents(),
                stretch.bytes(),
                stretch.faults().stream()
                        .filter(fault -> !fault.isOfBackup())
                        .flatMap(this::describe)
                        .toList(),
                stretch.next() instanceof Cursor next ? next.pieceId() + "_" + next.offset() : null,
                stretch.faults().stream()
                        .filter(TierVerifier.Fault::isOfBackup)
                        .map(TierVerifier.Fault::why)
                        .toList()));
    }

    private static Cursor cursor(String text) {
        try {
            int split = Math.max(0, text.indexOf('_'));
            return text.isEmpty()
                    ? Cursor.START
                    : new Cursor(Long.parseLong(text.substring(0, split)), Long.parseLong(text.substring(split + 1)));
        } catch (NumberFormatException _) {
            throw new ApiException(ApiException.BAD_REQUEST, "from must be the `next` of an earlier answer");
        }
    }

    private Stream<VerifyReport.Unreadable> describe(TierVerifier.Fault fault) {
        long partitionId = PieceIds.partitionOf(fault.pieceId());
        return Stream.ofNullable(node.broker().cluster().catalog().topicOfPartition(partitionId))
                .map(topic -> new VerifyReport.Unreadable(
                        topic.name(), topic.indexOf(partitionId), fault.from(), fault.to() - 1, fault.why()));
    }

    public synchronized Response startRestore(Request request) {
        requireBucket();
        String prefix = BucketAddress.folder(request.text("prefix"));
        OptionalLong asOf = request.has("as-of") ? OptionalLong.of(request.longNumber("as-of")) : OptionalLong.empty();
        if (restore != null && !restore.report().isDone()) {
            throw new ApiException(
                    ApiException.CONFLICT,
                    "this node is running a restore already; `quire status` shows when it has ended");
        }
        restore = new RestoreRun(node.broker(), prefix, asOf, request.flag("accept-missing"));
        request.pass().audit("Restore " + prefix, "begun");
        Thread.startVirtualThread(restore);
        return restoreProgress();
    }

    /** Each call takes one step. */
    public Response takeOver(Request request) {
        requireBucket();
        try {
            boolean isSaidToBeStopped = request.flag("stopped");
            boolean isDone = takingOver.goOn(() -> node.broker()
                    .service(BackupService.class)
                    .takeOver(new BlockingErrand(node.broker()), isSaidToBeStopped));
            request.pass().audit("TakeOver", isDone ? "done" : "begun");
            return Response.json(isDone);
        } catch (CompletionException e) {
            throw new ApiException(
                    e.getCause() instanceof IllegalStateException ? ApiException.CONFLICT : ApiException.UNAVAILABLE,
                    Failures.describe(e));
        }
    }

    public synchronized Response restoreProgress() {
        if (restore == null) {
            throw new ApiException(ApiException.NOT_FOUND, "this node has run no restore since it started");
        }
        return Response.json(restore.report());
    }
}
