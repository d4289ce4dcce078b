package quire.cli.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quire.broker.BrokerStatus.Damage;
import quire.broker.BrokerStatus.Reach;
import quire.broker.BrokerStatus.ReplicaStatus;
import quire.broker.BrokerStatus.Role;
import quire.broker.Holdings;
import quire.broker.Holdings.Holding;
import quire.cli.operate.JournalCommand.Details;
import quire.cli.operate.JournalCommand.Replica;
import quire.controller.recovery.Fork;
import quire.http.report.CatalogReport;
import quire.http.report.ClusterReport;
import quire.model.OffsetGaps;
import quire.model.OffsetRange;
import quire.model.PieceIds;
import quire.model.metadata.CommitFloor;
import quire.model.metadata.JournalKind;
import quire.model.metadata.Lineage;
import quire.model.metadata.MetadataPosition;

class LossPreviewTest {
    private static final CommitFloor COMMITTED = new CommitFloor(1, 50);

    @Test
    void itSaysWhichLogIsKeptHowMuchThatLacksAndWhatBecomesOfTheOthers() {
        String preview = preview(
                null,
                log(1, 1, 20, new CommitFloor(1, 20)),
                log(2, 1, 30, new CommitFloor(1, 30)),
                new Replica(3, null));

        assertThat(preview)
                .contains(
                        "from node 2's log, of 30 entries",
                        "AT LEAST 20 COMMITTED",
                        "Node 1's log, of 20 entries",
                        "Node 3 shows no log");
    }

    @Test
    void aLaterEpochCountsForNothingIfNothingWasWrittenInIt() {
        assertThat(preview(null, log(1, 3, 21, new CommitFloor(1, 20)), log(2, 1, 50, COMMITTED)))
                .contains("from node 2's log")
                .doesNotContain("LACKS");
    }

    /** They may differ in their damage. */
    @Test
    void ofEqualLogsItNamesTheOneThatTheControllerTakes() {
        assertThat(preview(null, log(2, 1, 50, COMMITTED), log(1, 1, 50, COMMITTED)))
                .contains("from node 1's log");
    }

    @Test
    void aLeaderKeepsItsLog() {
        assertThat(preview(1, log(1, 3, 21, new CommitFloor(1, 20)), log(2, 1, 50, COMMITTED)))
                .contains("from node 1's log");
    }

    @Test
    void itNamesTheOffsetsThatEachPartitionKeepsAndGivesUp() {
        String preview = offsets(Map.of(1, List.of(open(7, 0, 0, 100)), 2, List.of(open(7, 0, 0, 50))));

        assertThat(preview)
                .contains(
                        "orders-0: keeps offsets 0 to 49; LOSES whatever it had from offset 50 on; nodes [1] set aside"
                                + " their offsets 0 to 99.",
                        "orders-1: keeps no message; LOSES whatever it had from offset 0 on.")
                .doesNotContain("elsewhere");
    }

    @Test
    void itNamesTheOffsetsBeforeDamage() {
        var damaged = new Holding(7, 0, 0, 0, 50, 1, List.of(new OffsetRange(0, 20, 30)));

        assertThat(offsets(Map.of(2, List.of(damaged))))
                .contains(
                        "-0: LOSES offsets 20 to 29, which can't be read; keeps offsets 0 to 19 and offsets 30 to 49");
    }

    @Test
    void itNamesTheOffsetsWhoseCommitsTheDamageMayHide() {
        var holes = List.of(new OffsetRange(0, 20, 30), new OffsetRange(0, 40, 45));
        var damaged = new Holding(7, 0, 5, 5, 50, 1, holes, List.of(), holes.subList(0, 1), 5L);

        assertThat(offsets(Map.of(2, List.of(damaged))))
                .containsOnlyOnce("MAY HIDE")
                .contains(
                        "those of offsets 5 to 19 whose transactions were under way at offset 20, and sets them aside");
    }

    @Test
    void itNamesTheOffsetsThatAMovedPartitionHasInHealthyJournalsBeforeAHole() {
        var first = new Holding(5, 2, -1, 0, 10, 1, List.of());
        var shortened = new Holding(7, 2, 0, 10, 15, 2, List.of());
        var last = new Holding(8, 2, 0, 20, 25, 3, List.of());

        assertThat(offsets(Map.of(2, List.of(shortened), 4, List.of(first, last))))
                .contains("elsewhere-0: LOSES offsets 15 to 19; keeps offsets 0 to 14 and offsets 20 to 24.");
    }

    @Test
    void itListsNothingIfTheChosenNodeIsSilent() {
        assertThat(offsets(Map.of(1, List.of(open(7, 0, 0, 100))))).contains("can't be listed");
    }

    @Test
    void itNamesATenantWhoseNamesLastOwnerComesBack() {
        var preview = new MetadataLossPreview(withTenants(10, Map.of("alice", 1L, "bob", 2L)));

        preview.compare(withTenants(20, Map.of("alice", 1L, "bob", 3L)));

        assertThat(preview.describe(survey(Map.of(1, List.of()))))
                .contains("Tenant bob IS FORGOTTEN, since an earlier one had its name", "tenant bob comes back")
                .doesNotContain("alice");
    }

    private static CatalogReport withTenants(long version, Map<String, Long> ids) {
        return new CatalogReport(
                new MetadataPosition(0, 1, version),
                Map.of(),
                8,
                List.of(),
                List.copyOf(ids.keySet()),
                List.of(),
                Map.of(),
                ids);
    }

    @Test
    void forLostMetadataItNamesTopicsTenantsAndOffsets() {
        var orders = topic("orders", new CatalogReport.Partition(0, 7));
        var deleted = topic("deleted", new CatalogReport.Partition(PieceIds.lowestOf(1), 7));
        var added = topic("bob.added", new CatalogReport.Partition(PieceIds.lowestOf(2), 7));
        var preview = new MetadataLossPreview(new CatalogReport(
                new MetadataPosition(0, 1, 10),
                Map.of(),
                8,
                List.of(orders, deleted),
                List.of("alice", "carol"),
                List.of(new Lineage.Skip(2, Long.MAX_VALUE))));
        preview.compare(new CatalogReport(
                new MetadataPosition(0, 1, 5), Map.of(), 8, List.of(deleted), List.of("dave"), List.of()));
        preview.compare(new CatalogReport(
                new MetadataPosition(0, 1, 20),
                Map.of(),
                9,
                List.of(orders, added),
                List.of("alice", "bob"),
                List.of()));
        var held = List.of(
                new Holding(7, 0, -1, 0, 10, 1, List.of()),
                new Holding(8, 0, 0, 10, 20, 2, List.of()),
                open(7, PieceIds.lowestOf(2), 0, 3));

        assertThat(preview.describe(survey(Map.of(1, held, 2, held))))
                .contains(
                        "bob.added-0 IS FORGOTTEN: nodes [1, 2] set aside their offsets 0 to 2.",
                        "Tenant bob IS FORGOTTEN",
                        "topic deleted comes back",
                        "tenant carol comes back")
                .doesNotContain("alice", "dave", "orders", "ADDED");
    }

    @Test
    void itNamesAddedJournalsThatLackLogsAndWhatIsKnownToHaveMovedThere() {
        var preview = new MetadataLossPreview(new CatalogReport(
                new MetadataPosition(0, 1, 10),
                Map.of(),
                8,
                List.of(topic("orders", new CatalogReport.Partition(0, 7))),
                List.of(),
                List.of()));
        preview.compare(new CatalogReport(
                new MetadataPosition(0, 1, 20),
                Map.of(),
                11,
                List.of(topic("orders", new CatalogReport.Partition(0, 10))),
                List.of(),
                List.of()));
        var survey = new LossSurvey(new TreeMap<>(Map.of(
                1, new Holdings(List.of(), List.of(7, 8, 9), 11),
                2, new Holdings(List.of(), List.of(7, 8), 0))));

        assertThat(preview.describe(survey))
                .contains(
                        "Journals [9, 10] WERE ADDED SINCE",
                        "orders-0 had moved to journal 10, of which no node has a log: keeps no message; LOSES the rest.");
    }

    @Test
    void itNamesWhatAForkedJournalsOtherReplicaSetsAside() {
        var topics = List.of(
                topic("orders", new CatalogReport.Partition(0, 7)), topic("whole", new CatalogReport.Partition(1, 6)));
        var preview = new MetadataLossPreview(
                new CatalogReport(new MetadataPosition(0, 1, 10), Map.of(), 8, topics, List.of(), List.of())
                        .withForks(Map.of(7, List.of(1, 2))));
        var wentOn = List.of(open(7, 0, 0, 10), open(6, 1, 0, 5));

        assertThat(preview.describe(
                        survey(Map.of(1, wentOn, 2, wentOn, 3, List.of(open(7, 0, 0, 30), open(6, 1, 0, 5))))))
                .contains(
                        "Journal 7 HAS FORKED. It keeps the log of nodes [1, 2]",
                        "orders-0 was written in a forked journal: keeps offsets 0 to 9; nodes [3] set aside their offsets 0 to 29.")
                .doesNotContain("whole");
    }

    /** The machines' backups were some seconds apart, and the partition was written and moved between them. */
    @Test
    void itNamesAHoleBetweenPiecesInJournalsThatAreAllKept() {
        var before = List.of(open(6, 0, 0, 100));
        var after = List.of(new Holding(7, 0, 0, 200, 300, 2, List.of()));

        assertThat(metadataPreview(Map.of(1, before, 4, after)))
                .contains("orders-0: LOSES offsets 100 to 199; keeps offsets 0 to 99 and offsets 200 to 299.");
    }

    @Test
    void theGapOfAnEarlierLossIsNotNamedAsLostAgain() {
        var first = new Holding(5, 2, -1, 0, 8, 1, List.of());
        var jumped =
                new Holding(8, 2, 0, 1000, 1005, 3, List.of(), List.of(new OffsetGaps.Gap(10, 1000)), List.of(), 1000L);

        assertThat(PartitionFate.of(List.of(first, jumped)).clauses())
                .containsExactly("LOSES offsets 8 to 9", "keeps offsets 0 to 7 and offsets 1000 to 1004");
    }

    @Test
    void neitherPreviewNamesTheJumpOfAnEarlierLoss() {
        var jump = List.of(new OffsetGaps.Gap(10, 1000));

        assertThat(metadataPreview(Map.of(1, jumpedIn(6, 0, jump)))).doesNotContain("LOSES");
        assertThat(offsets(Map.of(2, jumpedIn(8, 2, jump)))).doesNotContain("elsewhere");
    }

    private static List<Holding> jumpedIn(int journal, long partitionId, List<OffsetGaps.Gap> gaps) {
        return List.of(
                new Holding(journal, partitionId, -1, 0, 10, 1, List.of()),
                new Holding(journal, partitionId, 0, 1000, 1005, 2, List.of(), gaps, List.of(), 1000L));
    }

    @Test
    void whatHasLeftTheDisksIsNotSaidToBeSetAside() {
        long forgotten = PieceIds.lowestOf(2);
        var preview = new MetadataLossPreview(new CatalogReport(
                new MetadataPosition(0, 1, 10),
                Map.of(),
                8,
                List.of(),
                List.of(),
                List.of(new Lineage.Skip(2, Long.MAX_VALUE))));
        var held = List.of(evictedTo(300L, forgotten));

        assertThat(preview.describe(survey(Map.of(1, held, 2, held, 3, List.of(evictedTo(null, forgotten))))))
                .contains(
                        "IS FORGOTTEN: the bucket, and no given-up file, has offsets 0 to 299 (journal 7, --partition-id 2097152);",
                        "nodes [1, 2] set aside their offsets 300 to 399",
                        "nodes [3] set aside their offsets 0 to 399, except any that have left the disk",
                        "quire tier resume-deletion");
        assertThat(offsets(Map.of(1, List.of(evictedTo(400L, 0)), 2, List.of(open(7, 0, 0, 10)))))
                .contains("the bucket, and no given-up file, has offsets 0 to 399")
                .doesNotContain("set aside their");
    }

    @Test
    void aSideThatIsGivenUpIsSaidToStayInTheBucket() {
        var own = new Fork.Side(7, 400, -1, List.of(new Fork.Extent(8, 1, 400, 410)));
        var other = new Fork.Side(8, 410, -1, List.of(new Fork.Extent(7, 0, 0, 400)));
        var fork = new Fork(0, "orders-0", List.of(own, other));
        LossSurvey survey = survey(Map.of(1, List.of(evictedTo(300L, 0), open(8, 0, 400, 410))));

        assertThat(KeepSideCommand.leftInTheBucket(fork, List.of(own), survey)).isEmpty();
        assertThat(KeepSideCommand.leftInTheBucket(fork, List.of(other), survey))
                .contains("has offsets 0 to 299 (journal 7, --partition-id 0)");
    }

    @Test
    void hiddenCommitsAreSaidToBeSetAsideOnlyFromTheDisksFirstOffset() {
        var holes = List.of(new OffsetRange(0, 20, 30));

        assertThat(PartitionFate.of(List.of(new Holding(7, 0, 0, 0, 50, 1, holes, List.of(), holes, 8L)))
                        .givenUp())
                .anyMatch(clause -> clause.contains("sets them aside from offset 8 on"));
    }

    private static Holding evictedTo(@Nullable Long localStart, long partitionId) {
        return new Holding(7, partitionId, 0, 0, 400, 1, List.of(), List.of(), List.of(), localStart);
    }

    @Test
    void itNamesAPartitionWhoseLastPieceNobodyHolds() {
        var sealed = List.of(new Holding(6, 0, -1, 0, 200, 1, List.of()));

        assertThat(metadataPreview(Map.of(1, List.of(open(6, 0, 0, 100)), 2, sealed)))
                .contains("orders-0: keeps offsets 0 to 199; LOSES whatever it had from offset 200 on.");
    }

    @Test
    void itNamesNoPartitionWhosePiecesJoinUp() {
        var sealed = List.of(new Holding(6, 0, -1, 0, 200, 1, List.of()));
        var after = List.of(new Holding(7, 0, 0, 200, 200, 2, List.of()));

        assertThat(metadataPreview(Map.of(1, List.of(open(6, 0, 0, 100)), 2, sealed, 4, after)))
                .doesNotContain("orders");
    }

    private static String metadataPreview(Map<Integer, List<Holding>> held) {
        var topics = List.of(topic("orders", new CatalogReport.Partition(0, 6)));
        return new MetadataLossPreview(
                        new CatalogReport(new MetadataPosition(0, 1, 10), Map.of(), 8, topics, List.of(), List.of()))
                .describe(survey(held));
    }

    private static Holding open(int journal, long partitionId, long start, long end) {
        return new Holding(journal, partitionId, start, start, end, 1, List.of());
    }

    private static CatalogReport.Topic topic(String name, CatalogReport.Partition... partitions) {
        return new CatalogReport.Topic(name, List.of(partitions));
    }

    private static LossSurvey survey(Map<Integer, List<Holding>> held) {
        var byNode = new TreeMap<Integer, Holdings>();
        held.forEach((node, pieces) -> byNode.put(
                node,
                new Holdings(
                        pieces, pieces.stream().map(Holding::journal).distinct().toList(), 0)));
        return new LossSurvey(byNode);
    }

    /** Journal 7 would go on from node 2's log. */
    private static String offsets(Map<Integer, List<Holding>> held) {
        var topics = List.of(
                topic("orders", new CatalogReport.Partition(0, 7), new CatalogReport.Partition(1, 7)),
                topic("elsewhere", new CatalogReport.Partition(2, 8)));
        return LossPreview.ofPartitions(
                List.of(details(null, log(1, 1, 50, COMMITTED), log(2, 2, 30, new CommitFloor(2, 30)))),
                new CatalogReport(MetadataPosition.NONE, Map.of(), 9, topics, List.of(), List.of()),
                survey(held));
    }

    private static Replica log(int node, int lastEpoch, long end, CommitFloor lastWritten) {
        var reach = new Reach(lastWritten, new CommitFloor(lastEpoch, end), COMMITTED);
        return new Replica(
                node, new ReplicaStatus(7, Role.LEADERLESS, 4, end, end, 0, 1, 0, 0, 100, Damage.NONE, "", reach));
    }

    private static String preview(@Nullable Integer leader, Replica... replicas) {
        return LossPreview.of(details(leader, replicas));
    }

    private static Details details(@Nullable Integer leader, Replica... replicas) {
        var journal = new ClusterReport.Journal(
                7,
                JournalKind.QUIET,
                ClusterReport.Health.UNAVAILABLE,
                4,
                leader,
                List.of(1, 2, 3),
                List.of(),
                null,
                1,
                null,
                null,
                "");
        return new Details(journal, List.of(replicas));
    }
}
