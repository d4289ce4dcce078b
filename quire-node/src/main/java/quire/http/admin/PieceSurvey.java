package quire.http.admin;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quire.broker.Broker;
import quire.broker.LedJournal;
import quire.http.ApiException;
import quire.http.NodeView;
import quire.http.report.PiecesReport;
import quire.http.report.PiecesReport.Partition;
import quire.http.report.PiecesReport.Piece;
import quire.model.OffsetGaps;
import quire.model.entry.SealedPiece;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Route;
import quire.model.metadata.Routing;
import quire.model.metadata.Topic;

/** Finds a topic's pieces. The metadata names only each partition's last journal, whose leader knows of the others. */
public record PieceSurvey(NodeView node) {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final int ASK_CONTROLLER_AFTER_MILLIS = 50;

    /** Blocks while it asks all the topic's leaders at once. Has every partition, in order. */
    public PiecesReport ofCluster(Topic topic) {
        Routing routing = node.broker().cluster().routing();
        List<Route> routes = IntStream.range(0, topic.partitionCount())
                .mapToObj(index -> routing.routes().of(topic, index))
                .toList();
        Map<Integer, Partition> found = new ConcurrentHashMap<>();
        try (var askers = Executors.newVirtualThreadPerTaskExecutor()) {
            routes.stream()
                    .map(route -> routing.topology().journal(route.journal()).leader())
                    .distinct()
                    .flatMap(id -> Stream.ofNullable(routing.topology().node(id)))
                    .forEach(leader -> askers.execute(
                            () -> ask(leader, topic).forEach(each -> found.put(each.partition(), each))));
        }
        if (node.broker().cluster().catalog().topic(topic.number()) == null) {
            throw new ApiException(ApiException.NOT_FOUND, "topic " + topic.name() + " has just been deleted");
        }
        List<Partition> partitions = new ArrayList<>();
        for (int index = 0; index < routes.size(); index++) {
            Route route = routes.get(index);
            partitions.add(
                    found.get(index) instanceof Partition served && served.moves() >= route.piece()
                            ? served
                            : partition(index, route, List.of(), OffsetGaps.NONE));
        }
        return new PiecesReport(topic.name(), partitions);
    }

    private List<Partition> ask(NodeInfo leader, Topic topic) {
        return new NodeSurvey(node, PATIENCE)
                .ask(leader, () -> ofThisNode(topic.number()), other -> other.piecesServed(topic.number()))
                .map(PiecesReport::partitions)
                .orElse(List.of());
    }

    /** Has only the partitions that are served here. Blocks until that is confirmed, since a deposed leader would list deleted messages. */
    public PiecesReport ofThisNode(long topicNumber) {
        Broker broker = node.broker();
        Topic topic = broker.cluster().catalog().topic(topicNumber);
        if (topic == null) {
            throw new ApiException(ApiException.NOT_FOUND, "this node knows of no such topic");
        }
        List<Partition> served = new ArrayList<>();
        Map<Integer, CompletableFuture<Boolean>> confirmations = new HashMap<>();
        Map<Integer, LedJournal> led = new HashMap<>();
        for (int index = 0; index < topic.partitionCount(); index++) {
            Route route = broker.cluster().catalog().routeOf(topic, index);
            if (led.computeIfAbsent(route.journal(), broker::led) instanceof LedJournal journal
                    && journal.serves(route)) {
                confirmations.computeIfAbsent(route.journal(), id -> confirm(id, journal));
                served.add(partition(index, route, pieces(journal, route), journal.gaps(route.pieceId())));
            }
        }
        served.removeIf(partition ->
                !requireNonNull(confirmations.get(partition.journal())).join());
        return new PiecesReport(topic.name(), served);
    }

    /** One silent follower must not make the partition look as if it were between journals. */
    private CompletableFuture<Boolean> confirm(int id, LedJournal journal) {
        CompletableFuture<Boolean> leads = journal.confirm().copy();
        CompletableFuture.delayedExecutor(ASK_CONTROLLER_AFTER_MILLIS, TimeUnit.MILLISECONDS)
                .execute(() -> {
                    if (!leads.isDone()) {
                        var _ = node.broker()
                                .barrier()
                                .askController(id, journal)
                                .thenApply(named -> named && leads.complete(true));
                    }
                });
        return leads.completeOnTimeout(false, PATIENCE.toMillis() / 2, TimeUnit.MILLISECONDS);
    }

    private Partition partition(int index, Route route, List<Piece> pieces, OffsetGaps gaps) {
        var kind = node.broker().cluster().topology().journal(route.journal()).kind();
        return new Partition(index, route.journal(), kind, route.piece(), pieces, gaps.all());
    }

    private static List<Piece> pieces(LedJournal journal, Route route) {
        long id = route.pieceId();
        List<Piece> pieces = new ArrayList<>();
        long start = journal.startOffset(id);
        long bytes = journal.retainedBytes(id);
        long cleanedEnd = journal.cleanedEnd(id);
        for (SealedPiece sealed : journal.history(id)) {
            if (sealed.isEmpty() && cleanedEnd > 0 && sealed.endOffset() <= cleanedEnd) {
                // A cleaned copy has its offsets now, and it is about to be dropped.
                continue;
            }
            pieces.add(new Piece(sealed.journal(), sealed.startOffset(), sealed.endOffset(), sealed.retainedBytes()));
            start = Math.max(start, sealed.endOffset());
            bytes -= sealed.retainedBytes();
        }
        start = journal.gaps(id).skip(start);
        pieces.add(new Piece(route.journal(), start, Math.max(start, journal.nextOffset(id)), Math.max(0, bytes)));
        return pieces;
    }
}
