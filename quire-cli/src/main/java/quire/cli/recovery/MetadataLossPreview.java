package quire.cli.recovery;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import quire.broker.Holdings.Holding;
import quire.cli.operate.ControllerCommand.Voter;
import quire.cli.support.ClusterApi;
import quire.http.client.ApiClient;
import quire.http.report.CatalogReport;
import quire.http.report.ClusterReport;
import quire.model.metadata.MetadataPosition;
import quire.model.metadata.Topic;
import quire.quorum.QuorumStatus;

/** Says which topics, tenants and offsets would be given up by going back to the controllers' metadata. */
public final class MetadataLossPreview {
    private static final Comparator<MetadataPosition> BY_AGE =
            Comparator.comparingInt(MetadataPosition::era).thenComparingLong(MetadataPosition::version);

    /**
     * @param unheardNodes those that any metadata knows of, and that haven't said what they hold
     * @param thinJournals those that only the lost metadata knew, and of which fewer than two logs are held
     */
    public record Preview(String text, SortedSet<Integer> unheardNodes, List<Integer> thinJournals) {}

    private final CatalogReport kept;
    private final Map<Long, String> keptNames = new HashMap<>();
    private final Map<Long, String> nodesNames = new HashMap<>();

    /** By partition, the forgotten journal that a node knows it to have moved to. */
    private final Map<Long, Integer> movedTo = new HashMap<>();

    private final SortedSet<String> forgottenTenants = new TreeSet<>();
    private final SortedSet<String> displacedTenants = new TreeSet<>();
    private final SortedSet<String> returning = new TreeSet<>();

    MetadataLossPreview(CatalogReport kept) {
        this.kept = kept;
        LossSurvey.addNames(kept, keptNames);
    }

    public static Preview of(ClusterApi api, ClusterReport cluster) {
        List<Voter> voters = Voter.of(cluster).stream()
                .filter(voter -> voter.status() != null)
                .toList();
        List<Voter> leaders = voters.stream()
                .filter(voter -> voter.status() instanceof QuorumStatus status && status.leaderId() == voter.node())
                .toList();
        List<CatalogReport> logs = new ArrayList<>();
        SortedSet<Integer> unheard = new TreeSet<>();
        for (Voter voter : leaders.isEmpty() ? voters : leaders) {
            LossSurvey.ask(api, voter.node(), voter.address(), ApiClient::controllerCatalog)
                    .ifPresentOrElse(logs::add, () -> unheard.add(voter.node()));
        }
        if (logs.isEmpty()) {
            return new Preview(
                    "Controllers " + unheard
                            + " haven't said what they hold, so what would be given up can't be listed.",
                    unheard,
                    List.of());
        }
        CatalogReport latest = Collections.max(logs, Comparator.comparing(CatalogReport::bookmark, BY_AGE));
        var preview = new MetadataLossPreview(latest);

        // A node that has just started knows of none but the controllers, so each is asked for more.
        Map<Integer, String> answering = new TreeMap<>();
        var unasked = new TreeMap<>(latest.nodes());
        unasked.putAll(LossSurvey.answering(cluster));
        Set<Map.Entry<Integer, String>> asked = new HashSet<>();
        while (unasked.pollFirstEntry() instanceof Map.Entry<Integer, String> node) {
            // Another node may know a later address of one that didn't answer.
            if (!answering.containsKey(node.getKey()) && asked.add(node)) {
                LossSurvey.ask(api, node.getKey(), node.getValue(), ApiClient::catalog)
                        .ifPresent(catalog -> {
                            answering.put(node.getKey(), node.getValue());
                            catalog.nodes().forEach(unasked::putIfAbsent);
                            preview.compare(catalog);
                        });
            }
        }
        LossSurvey survey = LossSurvey.take(api, answering);
        if (latest.journals() == 0) {
            // Every message goes, whoever holds it.
            return new Preview(preview.describe(survey), unheard, List.of());
        }
        Stream.concat(
                        asked.stream().map(Map.Entry::getKey),
                        cluster.nodes().stream().map(ClusterReport.Node::id))
                .filter(node -> !survey.hasHeard(node))
                .forEach(unheard::add);
        return new Preview(preview.describe(survey), unheard, survey.journalsShortOfLogsFrom(latest.journals()));
    }

    void compare(CatalogReport ofNode) {
        LossSurvey.addNames(ofNode, nodesNames);
        boolean isEmpty = ofNode.topics().isEmpty() && ofNode.tenants().isEmpty() && ofNode.journals() == 0;
        if (isEmpty || BY_AGE.compare(ofNode.bookmark(), kept.bookmark()) <= 0) {
            return;
        }
        ofNode.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(partition -> partition.journal() >= kept.journals())
                .forEach(partition -> movedTo.put(partition.id(), partition.journal()));
        Set<String> keptTenants = new HashSet<>(kept.tenants());
        ofNode.tenants().stream().filter(name -> !keptTenants.remove(name)).forEach(forgottenTenants::add);
        keptTenants.forEach(name -> returning.add("tenant " + name));
        ofNode.tenantIds().forEach((name, id) -> {
            if (!kept.tenantIds().getOrDefault(name, id).equals(id)) {
                displacedTenants.add(name);
                returning.add("tenant " + name);
            }
        });
        Set<Long> firstPartitions = new HashSet<>();
        ofNode.topics()
                .forEach(topic ->
                        firstPartitions.add(topic.partitions().getFirst().id()));
        kept.topics().stream()
                .filter(topic ->
                        !firstPartitions.contains(topic.partitions().getFirst().id()))
                .forEach(topic -> returning.add("topic " + topic.name()));
    }

    String describe(LossSurvey survey) {
        Set<Long> partitions = new HashSet<>(survey.partitions());
        partitions.addAll(nodesNames.keySet());
        SortedSet<String> fates = new TreeSet<>();
        partitions.forEach(id -> fateOf(id, survey).ifPresent(fates::add));
        List<String> lines = new ArrayList<>();
        lines.add("The cluster would go back to version %d of the metadata."
                .formatted(kept.bookmark().version()));
        new TreeMap<>(kept.forks())
                .forEach((journal, nodes) -> lines.add(
                        "Journal %d HAS FORKED. It keeps the log of nodes %s, and any other is set aside and copied afresh."
                                .formatted(journal, nodes)));
        lines.addAll(fates);
        List<Integer> thin = kept.journals() == 0 ? List.of() : survey.journalsShortOfLogsFrom(kept.journals());
        if (!thin.isEmpty()) {
            lines.add(
                    "Journals " + thin
                            + " WERE ADDED SINCE, and fewer than two logs of each are within reach. Any partition may have"
                            + " moved there. It LOSES what those logs lack, and a compacted one all its keys if it was cleaned there.");
        }
        forgottenTenants.forEach(name -> lines.add("Tenant " + name + " IS FORGOTTEN, with its logins and quotas."));
        displacedTenants.forEach(name -> lines.add("Tenant " + name
                + " IS FORGOTTEN, since an earlier one had its name. `quire tenant usage` keeps its bill as NAME~ID."));
        returning.forEach(what -> lines.add("The deleted " + what + " comes back."));
        if (lines.size() == 1) {
            lines.add("No node knows of a partition or tenant that this lacks.");
        }
        lines.add(survey.caveat());
        lines.add(
                "If the cluster has had any other node, start it first. A journal that was made on such nodes, or had"
                        + " moved to them, may otherwise be given up or go on from older logs, and nothing here can show that.");
        lines.add(
                "A journal with two histories that isn't named here stops with both intact, and you are asked again.");
        return String.join("\n  ", lines);
    }

    private Optional<String> fateOf(long id, LossSurvey survey) {
        if (keptNames.get(id) instanceof String name) {
            return fateOfKept(name, id, survey);
        }
        long number = Topic.numberOf(id);
        if (kept.unused().stream().noneMatch(range -> range.from() <= number && number < range.to())) {
            // The controllers know of its deletion.
            return Optional.empty();
        }
        List<String> setAside = LossSurvey.setAsideBy(survey.copiesOf(id));
        return Optional.of("%s IS FORGOTTEN: %s."
                .formatted(
                        nodesNames.getOrDefault(id, "A partition of topic number " + number),
                        setAside.isEmpty() ? "no node holds a message of it" : String.join("; ", setAside)));
    }

    private Optional<String> fateOfKept(String name, long id, LossSurvey survey) {
        if (movedTo.get(id) instanceof Integer journal && survey.logsOf(journal) == 0) {
            return Optional.of("%s had moved to journal %d, of which no node has a log: %s; LOSES the rest."
                    .formatted(
                            name,
                            journal,
                            String.join(
                                    "; ",
                                    PartitionFate.of(survey.piecesOf(id, copy -> !isGivenUp(copy)))
                                            .clauses())));
        }
        List<LossSurvey.Copy> givenUp =
                survey.copiesOf(id).stream().filter(this::isGivenUp).toList();
        List<String> setAside = LossSurvey.setAsideBy(givenUp);
        List<Holding> survivors = survey.piecesOf(id, copy -> !isGivenUp(copy));
        var fate = PartitionFate.of(survivors);
        if (setAside.isEmpty()) {
            // The nodes' disks may be of different ages, so pieces can be missing from journals that are kept, too.
            boolean lacksEnd = lacksOpenPiece(survivors);
            List<String> clauses = fate.clauses();
            if (lacksEnd) {
                clauses.add(fate.lossOfTheRest());
            }
            return lacksEnd || !fate.givenUp().isEmpty()
                    ? Optional.of(name + ": " + String.join("; ", clauses) + ".")
                    : Optional.empty();
        }
        return Optional.of("%s was written in a forked journal: %s; %s."
                .formatted(name, String.join("; ", fate.clauses()), String.join("; ", setAside)));
    }

    /** Whether the partition went on in a piece that nobody holds. */
    private static boolean lacksOpenPiece(List<Holding> pieces) {
        return pieces.stream()
                .max(Comparator.comparingLong(Holding::endOffset).thenComparingLong(Holding::partitionStart))
                .filter(last -> last.partitionStart() < 0)
                .isPresent();
    }

    /** Two forks may hold different messages under the same offsets and epochs. */
    private boolean isGivenUp(LossSurvey.Copy copy) {
        int journal = copy.piece().journal();
        return kept.forks().containsKey(journal) && !kept.forks().get(journal).contains(copy.node());
    }
}
