package quire.feature.tiering.backup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import quire.feature.tiering.read.TierVerifier.Fault;
import quire.model.PieceIds;
import quire.model.metadata.Topic;

/** Tells the operator of every gap in a restore, with a line for each topic. */
final class GapLines {
    private GapLines() {}

    /** A topic that the catalog lacks isn't restored, so its gaps are left out. */
    static List<String> of(List<Fault> gaps, SavedTopics topics) {
        Map<Topic, List<Fault>> byTopic = new LinkedHashMap<>();
        gaps.stream()
                .sorted(Comparator.comparingLong((Fault gap) -> PieceIds.partitionOf(gap.pieceId()))
                        .thenComparingLong(Fault::from))
                .forEachOrdered(gap -> {
                    if (topics.atLast(Topic.numberOf(gap.pieceId())) instanceof SavedTopics.Kept kept) {
                        byTopic.computeIfAbsent(kept.topic(), _ -> new ArrayList<>())
                                .add(gap);
                    }
                });
        return byTopic.entrySet().stream()
                .map(each -> lineOf(each.getKey(), each.getValue()))
                .toList();
    }

    private static String lineOf(Topic topic, List<Fault> gaps) {
        return gaps.stream()
                .map(gap -> "offsets %d to %d of partition %d"
                        .formatted(gap.from(), gap.to() - 1, topic.indexOf(PieceIds.partitionOf(gap.pieceId()))))
                .collect(Collectors.joining(
                        ", ", topic.name() + ": " + gaps.getFirst().why() + "; it would lack ", ""));
    }
}
