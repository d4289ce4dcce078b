package quire.simulator.scenarios;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.queues.QueueDesk;
import quire.feature.queues.QueueMessage;
import quire.feature.queues.QueueOrder;
import quire.feature.queues.delivery.Acknowledgement;
import quire.feature.queues.delivery.QueueSettings;
import quire.feature.queues.state.Totals;
import quire.feature.retention.TrimMessage;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Quota;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.Topic;
import quire.simulator.SimulatedCluster;
import quire.simulator.SimulatedNode;
import quire.simulator.SimulatedPartition;

class DyingMessagesTest extends QueueStory {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retentionStopsAtAMessageThatAwaitsItsLetter(boolean hasMoved) {
        rejectTheSecond();
        if (hasMoved) {
            move();
        }

        retainBriefly();
        assertThat(jobs.startOffset()).isOne();
        var searches = cluster.network().hold(sent -> sent.message() instanceof TrimMessage);
        cluster.runFor(ofSeconds(5));
        assertThat(searches.size()).isZero();
        searches.deliver();

        SimulatedPartition letters = createLetters();
        cluster.runFor(ofSeconds(10));
        assertThat(letters.consumeAll()).containsExactly("[1-2]");
        assertThat(jobs.startOffset()).isEqualTo(3);
    }

    /** The topic's own, shorter retention neither gives the letter up sooner nor hides the cap. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOperatorsCapOutranksALetterWhoseTopicIsMissing(boolean hasMoved) {
        rejectTheSecond();
        if (hasMoved) {
            move();
        }
        capRetention(40_000);
        retainBriefly();
        cluster.runFor(ofSeconds(20));
        jobs.fill(1);
        assertThat(jobs.startOffset()).isOne();
        assertThat(describe().problem()).contains("retention-ms");

        cluster.runFor(ofSeconds(20));

        assertThat(jobs.startOffset()).isEqualTo(4);
        assertThat(describe().totals()).isEqualTo(new Totals(0, 0, 0, 4));
    }

    @Test
    void theCapWaitsAMinuteForALetterThatIsRefused() {
        createLetters();
        limitTo(200);
        rejectTheSecond();
        capRetention(1000);

        cluster.runFor(ofSeconds(55));
        assertThat(jobs.startOffset()).isOne();
        cluster.runFor(ofSeconds(15));

        assertThat(jobs.startOffset()).isEqualTo(3);
        assertThat(describe().totals()).isEqualTo(new Totals(0, 0, 0, 3));
    }

    @Test
    void theCapTakesNoMessageWhoseLetterCanBeWritten() {
        createLetters();
        limitTo(1000);
        rejectTheSecond();
        cluster.runFor(ofSeconds(100));

        capRetention(1000);
        cluster.runFor(ofSeconds(10));

        assertThat(describe().totals()).isEqualTo(new Totals(0, 1, 0, 2));
    }

    @Test
    void withoutACapRetentionWaitsForGood() {
        rejectTheSecond();
        retainBriefly();

        cluster.runFor(ofSeconds(100));

        assertThat(jobs.startOffset()).isOne();
    }

    private void capRetention(long millis) {
        cluster.administer(new TenantCommand.SetQuotas(jobs.topic().tenant(), Map.of(Quota.RETENTION_MS, millis)));
    }

    @Test
    void letterPassesTheQuotaOnceRetentionWaitsForIt() {
        SimulatedPartition letters = createLetters();
        limitTo(1000);

        checkThatOnlyAnOverdueLetterPasses(letters, "quota");
    }

    private void checkThatOnlyAnOverdueLetterPasses(SimulatedPartition letters, String obstacle) {
        rejectTheSecond();
        cluster.runFor(ofSeconds(5));
        assertThat(order("g", 0, QueueOrder.Verb.DESCRIBE).problem()).contains(obstacle);

        retainBriefly();

        assertThat(letters.consumeAll()).containsExactly("[1-2]");
        assertThat(jobs.startOffset()).isEqualTo(3);
    }

    @Test
    void letterPassesFullDisksOnceRetentionWaitsForIt() {
        SimulatedPartition letters = createLetters();
        cluster.nodes().forEach(node -> node.fillDisk(12_000));
        cluster.runFor(ofSeconds(1));

        checkThatOnlyAnOverdueLetterPasses(letters, "disks are full");
    }

    @Test
    void retentionFreesDisksWhoseReserveIsGoneThoughAMessageAwaitsItsLetter() {
        SimulatedPartition letters = createLetters();
        cluster.nodes().forEach(node -> node.fillDisk(12_000));
        cluster.runFor(ofSeconds(1));
        rejectTheSecond();
        cluster.nodes().forEach(node -> node.fillDisk(1));
        cluster.runFor(ofSeconds(1));

        retainBriefly();

        assertThat(jobs.startOffset()).isEqualTo(3);
        assertThat(letters.consumeAll()).containsExactly("[1-2]");
    }

    @Test
    void letterPassesASuspensionOnceRetentionWaitsForIt() {
        SimulatedPartition letters = createLetters();
        cluster.administer(new TenantCommand.SetSuspended(jobs.topic().tenant(), true));
        cluster.runFor(ofSeconds(1));

        checkThatOnlyAnOverdueLetterPasses(letters, "suspended");
    }

    /** Tries take turns to begin with the first letter and further on, and later ones would use up the overdraft and free nothing. */
    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void lettersPassAnObstacleOnlyInTheirOrder(int secondsOfTries) {
        SimulatedPartition letters = createLetters();
        configure(QueueSettings.DEAD_LETTER_TOPIC, "letters");
        jobs.fill(47);
        take(worker, 50);
        cluster.administer(new TenantCommand.SetSuspended(jobs.topic().tenant(), true));
        cluster.runFor(ofSeconds(1));
        say(1, 50, Acknowledgement.Type.REJECT);
        cluster.runFor(ofSeconds(secondsOfTries));

        retainBriefly();

        assertThat(letters.consumeAll()).first().asString().startsWith("[1-");
        assertThat(jobs.startOffset()).isEqualTo(50);
    }

    @Test
    void noLetterTakesItsTenantBeyondTwiceItsQuota() {
        SimulatedPartition letters = createLetters();
        limitTo(200);
        rejectTheSecond();

        retainBriefly();

        assertThat(letters.consumeAll()).isEmpty();
        assertThat(jobs.startOffset()).isOne();
    }

    @Test
    void bundledMessagesAllGetTheirLettersAfterAMoveAndAFailover() {
        configure(QueueSettings.DEAD_LETTER_TOPIC, "letters");
        jobs.fill(2997);
        take(worker, 3000);
        say(0, 3000, Acknowledgement.Type.REJECT);
        cluster.runFor(ofSeconds(2));
        move();
        SimulatedNode leader = jobs.leader();
        leader.kill();
        jobs.awaitLeaderOtherThan(leader);
        cluster.healAndSettle();

        createLetters();
        cluster.runFor(ofSeconds(20));

        assertThat(order("g", 0, QueueOrder.Verb.DESCRIBE).totals()).isEqualTo(new Totals(0, 3000, 0, 0));
    }

    @Test
    void overdueLettersLeaveTheirBundlesThoughYoungerOnesDiedFirst() {
        createLetters();
        configure(QueueSettings.DEAD_LETTER_TOPIC, "letters");
        jobs.fill(997);
        limitTo(500_000);
        take(worker, 1000);
        say(400, 1000, Acknowledgement.Type.REJECT);
        cluster.runFor(ofSeconds(3));
        say(0, 400, Acknowledgement.Type.REJECT);
        cluster.runFor(ofSeconds(3));

        cluster.administer(new AdminCommand.ConfigureTopic(
                jobs.topic().number(), Map.of(Topic.RETENTION_BYTES, "400000"), List.of()));
        cluster.runFor(ofSeconds(15));

        assertThat(order("g", 0, QueueOrder.Verb.DESCRIBE).totals()).isEqualTo(new Totals(0, 1000, 0, 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moveWritesNoLetterTwice(boolean keepsLeader) {
        startOn(SimulatedCluster.withNodes(4).pool(2, 2));
        SimulatedPartition letters = createLetters();
        cluster.healAndSettle();
        var replies = cluster.network().hold(sent -> sent.message() instanceof QueueMessage.LettersAppended);
        rejectTheSecond();
        desk().leave(worker);
        cluster.runUntil(() -> replies.size() > 0, ofSeconds(1));
        int target = quietJournal(keepsLeader);

        jobs.requestMove(target);
        cluster.runFor(ofSeconds(1));
        replies.deliver();
        cluster.runFor(ofSeconds(5));

        assertThat(jobs.journal()).isEqualTo(target);
        assertThat(letters.consumeAll()).containsExactly("[1-2]");
    }

    private void rejectTheSecond() {
        configure(QueueSettings.DEAD_LETTER_TOPIC, "letters");
        take(worker, 3);
        say(1, 2, Acknowledgement.Type.REJECT);
    }

    private void move() {
        desk().leave(worker);
        jobs.moveTo(cluster.createPartition("elsewhere").journal());
    }

    private SimulatedPartition createLetters() {
        SimulatedPartition letters = cluster.createPartition("letters");
        cluster.nodes().forEach(node -> node.broker().service(QueueDesk.class).attach(new Host()));
        return letters;
    }

    private void limitTo(long bytes) {
        cluster.administer(new TenantCommand.SetQuotas(jobs.topic().tenant(), Map.of(Quota.STORED_BYTES, bytes)));
        cluster.runFor(ofSeconds(1));
    }
}
