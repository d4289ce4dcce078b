package quire.cli.recovery;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import quire.broker.Holdings;
import quire.broker.Holdings.Holding;
import quire.cli.support.ClusterApi;
import quire.http.ApiException;
import quire.http.client.ApiClient;
import quire.http.report.CatalogReport;
import quire.http.report.ClusterReport;
import quire.model.metadata.JournalRow;

/** What the nodes that answer hold of each partition. */
public final class LossSurvey {
    record Copy(int node, Holding piece) {}

    static final String READ_THE_BUCKET_FIRST =
            "What is given up stays in the bucket only until `quire tier resume-deletion`; to read it, see \"Messages that were set aside\" in the runbook.";

    private final Map<Long, List<Copy>> copies = new HashMap<>();
    private final List<Integer> heard;
    private final Map<Integer, Integer> logsByJournal = new HashMap<>();
    private int journalCount;

    LossSurvey(SortedMap<Integer, Holdings> byNode) {
        heard = List.copyOf(byNode.keySet());
        byNode.forEach((node, holdings) -> holdings.pieces()
                .forEach(piece -> copies.computeIfAbsent(piece.partitionId(), _ -> new ArrayList<>())
                        .add(new Copy(node, piece))));
        for (Holdings holdings : byNode.values()) {
            holdings.logs().forEach(journal -> logsByJournal.merge(journal, 1, Integer::sum));
            journalCount = holdings.logs().stream()
                    .mapToInt(journal -> journal + 1)
                    .reduce(Math.max(journalCount, holdings.journalCount()), Math::max);
        }
    }

    public static LossSurvey take(ClusterApi api, Map<Integer, String> addresses) {
        SortedMap<Integer, Holdings> byNode = new TreeMap<>();
        addresses.forEach((node, address) ->
                ask(api, node, address, ApiClient::holdings).ifPresent(holdings -> byNode.put(node, holdings)));
        return new LossSurvey(byNode);
    }

    /** The addresses of the nodes that have just answered. */
    public static Map<Integer, String> answering(ClusterReport cluster) {
        return cluster.nodes().stream()
                .filter(node -> node.report() != null)
                .collect(Collectors.toMap(ClusterReport.Node::id, ClusterReport.Node::address));
    }

    /** A preview must not stand in the way of the cure, so a node that fails to answer only counts as unheard. */
    static <T> Optional<T> ask(ClusterApi api, int node, String address, ClusterApi.Call<T> question) {
        try {
            return Optional.of(question.on(api.of(node, address)));
        } catch (IOException | ApiException _) {
            return Optional.empty();
        }
    }

    static void addNames(CatalogReport catalog, Map<Long, String> names) {
        for (CatalogReport.Topic topic : catalog.topics()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                names.putIfAbsent(topic.partitions().get(index).id(), topic.name() + "-" + index);
            }
        }
    }

    boolean hasHeard(int node) {
        return heard.contains(node);
    }

    /** Of the journals from this one on that the logs show to have existed, those of which too few logs are held. */
    List<Integer> journalsShortOfLogsFrom(int first) {
        return IntStream.range(first, journalCount)
                .filter(journal -> logsOf(journal) < JournalRow.MIN_COPIES)
                .boxed()
                .toList();
    }

    int logsOf(int journal) {
        return logsByJournal.getOrDefault(journal, 0);
    }

    String caveat() {
        String caveat =
                "That is what nodes " + heard + " hold. Nobody can say what only other nodes or lost disks have held.";
        return copies.values().stream().flatMap(List::stream).noneMatch(copy -> hasEvicted(copy.piece()))
                ? caveat
                : caveat
                        + " Some messages are only in the bucket. Those that it has deleted since these disks' time, because"
                        + " they expired or were deleted, don't come back. " + READ_THE_BUCKET_FIRST;
    }

    Set<Long> partitions() {
        return copies.keySet();
    }

    List<Copy> copiesOf(long partitionId) {
        return copies.getOrDefault(partitionId, List.of());
    }

    /** Its pieces in these journals, from whichever replicas. Damage is left out, since other replicas will mend it. */
    List<Holding> piecesIn(long partitionId, IntPredicate journals) {
        return piecesOf(partitionId, copy -> journals.test(copy.piece().journal()));
    }

    List<Holding> piecesOf(long partitionId, Predicate<Copy> wanted) {
        return copiesOf(partitionId).stream()
                .filter(wanted)
                .map(Copy::piece)
                .map(Holding::mended)
                .toList();
    }

    /** A node sets aside only what is on its disk. */
    static List<String> setAsideBy(Collection<Copy> given) {
        Map<String, List<Integer>> nodes = new TreeMap<>();
        for (Copy copy : given) {
            Holding piece = copy.piece();
            if (piece.firstOnDisk() < piece.endOffset()) {
                String offsets = PartitionFate.offsets(piece.firstOnDisk(), piece.endOffset())
                        + (piece.localStart() == null ? ", except any that have left the disk for the bucket" : "");
                nodes.computeIfAbsent(offsets, _ -> new ArrayList<>()).add(copy.node());
            }
        }
        return Stream.concat(
                        leftInTheBucketBy(given).stream(),
                        nodes.entrySet().stream()
                                .map(each -> "nodes " + each.getValue() + " set aside their " + each.getKey()))
                .toList();
    }

    static List<String> leftInTheBucketBy(Collection<Copy> given) {
        return given.stream()
                .map(Copy::piece)
                .filter(LossSurvey::hasEvicted)
                .map(piece -> "the bucket, and no given-up file, has %s (journal %d, --partition-id %d)"
                        .formatted(
                                PartitionFate.offsets(piece.startOffset(), piece.firstOnDisk()),
                                piece.journal(),
                                piece.partitionId()))
                .distinct()
                .sorted()
                .toList();
    }

    private static boolean hasEvicted(Holding piece) {
        return piece.firstOnDisk() > piece.startOffset();
    }
}
