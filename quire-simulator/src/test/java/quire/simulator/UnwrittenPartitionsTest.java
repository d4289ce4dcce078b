package quire.simulator;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No backup has a piece of a partition that was never written, nor of one that came and went between two backups. */
class UnwrittenPartitionsTest extends RestoreStory {
    private SimulatedCluster old;
    private SimulatedPartition first;
    private SimulatedPartition sibling;
    private int birthJournal;
    private int otherJournal;

    UnwrittenPartitionsTest() {
        createTopicOn(start(1));
    }

    private void createTopicOn(SimulatedCluster cluster) {
        old = cluster;
        List<SimulatedPartition> events = old.createTopic("shop.events", 24, Map.of("retention.ms", "60000"));
        first = events.getFirst();
        birthJournal = first.journal();
        sibling = events.stream()
                .filter(each -> each != first && each.journal() == birthJournal)
                .findFirst()
                .orElseThrow();
        otherJournal = events.stream()
                .mapToInt(SimulatedPartition::journal)
                .filter(journal -> journal != birthJournal)
                .findFirst()
                .orElseThrow();
    }

    private void refuseBackupsOf(int journal) {
        old.bucket().refuse(key -> key.matches("backup/\\w+/" + journal + "/.*"));
    }

    private Remains.Restored restoreAcceptingLosses() {
        Remains remains = Remains.of(old);
        return remains.restore(remains.successor(-1), OptionalLong.empty(), true, BackupWorkload::keepingAll);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theExpiryOfAMovedPartitionsFirstPieceIsNotBlamedOnThem(int periodsBefore) {
        first.produce("expires").awaitAcknowledged();
        first.moveTo(otherJournal);
        writeFor(60_000 - periodsBefore * PERIOD_MILLIS, first);
        old.bucket().refuse(key -> key.contains("/catalog/"));
        old.runUntil(
                () -> old.bucketWatch().stateAt(sibling.leader(), birthJournal).partition(first.id()) == null,
                ofSeconds(60));
        old.runFor(ofMillis(2 * PERIOD_MILLIS));

        assertThat(restoreAcceptingLosses().missing()).isEmpty();
    }

    @Test
    void oneWhoseMessagesHadAllExpiredIsNotNamedForItsMove() {
        write(first);
        writeFor(70_000, sibling);
        old.bucket().refuse(key -> key.startsWith("backup/"));
        first.moveTo(otherJournal);
        old.runFor(ofSeconds(2));
        refuseBackupsOf(otherJournal);
        old.runFor(ofMillis(2 * PERIOD_MILLIS));

        assertThat(restoreAcceptingLosses().missing()).isEmpty();
    }

    @Test
    void oneThatCameAndWentIsNamed() {
        comeAndGo();

        assertThat(restoreAcceptingLosses().missing()).anyMatch(line -> line.startsWith("shop.events:"));
    }

    @Test
    void oneThatCameAndWentIsNamedThoughItsJournalHoldsAnotherOfTheTopic() {
        write(sibling);
        comeAndGo();

        assertThat(restoreAcceptingLosses().missing()).anyMatch(line -> line.startsWith("shop.events:"));
    }

    @Test
    void oneThatCameAndWentIsNamedThoughEveryNodeHasRestartedSince() {
        write(sibling);
        comeAndGo(() -> {
            old.runFor(ofSeconds(2));
            old.nodes().forEach(SimulatedNode::stopCleanly);
            old.healAndSettle();
        });

        assertThat(restoreAcceptingLosses().missing()).anyMatch(line -> line.startsWith("shop.events:"));
    }

    @Test
    void oneThatCameAndWentIsNotNamedOnceItsNewJournalHasABackup() {
        write(sibling);
        comeAndGo();
        old.bucket().refuse(_ -> false);
        writeFor(4 * PERIOD_MILLIS, sibling);

        assertThat(restoreAcceptingLosses().missing()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "That waits for cluster version 4", withExceptions = AssertionError.class)
    void beforeTheUpgradeIsFinalisedOneThatCameAndWentIsNamedToo() {
        createTopicOn(
                SimulatedCluster.withNodes(3).unfinalisedAt(3).bucket(SETTINGS).start());

        oneThatCameAndWentIsNamedThoughItsJournalHoldsAnotherOfTheTopic();
    }

    private void comeAndGo() {
        comeAndGo(() -> {});
    }

    private void comeAndGo(Runnable afterTheDrop) {
        old.runFor(ofMillis(2 * PERIOD_MILLIS));
        refuseBackupsOf(birthJournal);
        write(first);
        old.runFor(ofMillis(2 * PERIOD_MILLIS));
        old.bucket().refuse(key -> key.startsWith("backup/"));
        first.moveTo(otherJournal);
        deleteRecords(first, 1);
        old.runFor(ofSeconds(2));
        afterTheDrop.run();
        refuseBackupsOf(otherJournal);
        old.runFor(ofMillis(3 * PERIOD_MILLIS));
    }
}
