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

    private final CatalogReport kept;
    private final Map<Long, String> keptNames = new HashMap<>();
    private final Map<Long, String> nodesNames = new HashMap<>();
    private final SortedSet<String> forgottenTenants = new TreeSet<>();
    private final SortedSet<String> displacedTenants = new TreeSet<>();
    private final SortedSet<String> returning = new TreeSet<>();

    MetadataLossPreview(CatalogReport kept) {
        this.kept = kept;
        LossSurvey.addNames(kept, keptNames);
    }

    public static String of(ClusterApi api, ClusterReport cluster) {
        List<Voter> voters = Voter.of(cluster).stream()
                .filter(voter -> voter.status() != null)
                .toList();
        List<Voter> leaders = voters.stream()
                .filter(voter -> voter.status() instanceof QuorumStatus status && status.leaderId() == voter.node())
                .toList();
        List<CatalogReport> logs = new ArrayList<>();
        for (Voter voter : leaders.isEmpty() ? voters : leaders) {
            if (!(LossSurvey.ask(api, voter.node(), voter.address(), ApiClient::controllerCatalog)
                            .orElse(null)
                    instanceof CatalogReport log)) {
                return "Controller " + voter.node()
                        + " hasn't said what it holds, so what would be given up can't be listed.";
            }
            logs.add(log);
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
        return preview.describe(LossSurvey.take(api, answering));
    }

    void compare(CatalogReport ofNode) {
        LossSurvey.addNames(ofNode, nodesNames);
        boolean isEmpty = ofNode.topics().isEmpty() && ofNode.tenants().isEmpty() && ofNode.journals() == 0;
        if (isEmpty || BY_AGE.compare(ofNode.bookmark(), kept.bookmark()) <= 0) {
            return;
        }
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
        if (keptNames.keySet().stream()
                .flatMap(id -> survey.copiesOf(id).stream())
                .anyMatch(copy -> copy.piece().journal() >= kept.journals())) {
            lines.add(
                    "That is the worst case for forgotten journals. They come back, and known topics lose nothing in them,"
                            + " if the controllers hear a node that holds each. So start every node first."
                            + (kept.forks().isEmpty()
                                    ? ""
                                    : " A partition that has gone on in a forked journal keeps what it has there instead."));
        }
        forgottenTenants.forEach(name -> lines.add("Tenant " + name + " IS FORGOTTEN, with its logins and quotas."));
        displacedTenants.forEach(name -> lines.add("Tenant " + name
                + " IS FORGOTTEN, since an earlier one had its name. `quire tenant usage` keeps its bill as NAME~ID."));
        returning.forEach(what -> lines.add("The deleted " + what + " comes back."));
        if (lines.size() == 1) {
            lines.add("No node knows of a partition or tenant that this lacks.");
        }
        lines.add(survey.caveat());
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
        boolean isForgotten = givenUp.stream().anyMatch(copy -> copy.piece().journal() >= kept.journals());
        return Optional.of("%s was written in a %s journal: %s; %s."
                .formatted(
                        name,
                        isForgotten ? "forgotten" : "forked",
                        String.join("; ", fate.clauses()),
                        String.join("; ", setAside)));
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
        return journal >= kept.journals()
                || (kept.forks().containsKey(journal)
                        && !kept.forks().get(journal).contains(copy.node()));
    }
}
