package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.storage.Replica;
import quire.storage.StoreConfig;

/** Copies outlast a restart, but only towards a later state of the history that they came from. */
class InterruptedTransferTest {
    private Workload workload;
    private ModelledJournal journal;
    private History goal;

    InterruptedTransferTest() throws IOException {
        workload = new Workload(3);
        workload.run(100);
        journal = workload.journals.getFirst();
        goal = journal.beyond(committed(), 80);
    }

    private History committed() {
        return journal.history().upTo(journal.replica().committedEnd());
    }

    /** Returns how many offsets it had already. */
    private long copyAndRestart(History towards, boolean checkpoints) throws IOException {
        long kept = journal.copyTowards(towards, () -> {});
        if (checkpoints) {
            workload.settle();
        }
        workload.running().drainForeground();
        workload.running().tick();
        workload.running().drainForeground();
        workload.crashAndCheck();
        return kept;
    }

    private long finish(History towards) throws IOException {
        long kept = journal.copyTowards(towards, () -> {});
        journal.install(towards);
        workload.checkEverything();
        workload.settle();
        workload.crashAndCheck();
        return kept;
    }

    @Test
    void aSearchByTimeFailsIfTheSourceHadEvictedThePartitionsFirstBatch() {
        long partitionId = 1000;
        History ahead = committed();
        var random = new SplittableRandom(1);
        for (int i = 0; i < 2; i++) {
            ahead.add(ahead.state().epoch(), ahead.state().timeMillis() + 1, ahead.batch(partitionId, 10, random));
        }
        journal.replica().storeCopies(ahead.retained(partitionId).subList(1, 2));
        journal.install(ahead);

        assertThatIOException().isThrownBy(() -> journal.replica().firstBatchWithTimestamp(partitionId, 0, 0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itGoesOnTowardsALaterState(boolean checkpoints) throws IOException {
        copyAndRestart(goal, checkpoints);

        assertThat(finish(journal.beyond(goal, 5))).isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itBeginsAgainTowardsAnotherHistory(boolean checkpoints) throws IOException {
        copyAndRestart(goal, checkpoints);

        assertThat(finish(journal.beyond(committed(), 100))).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itBeginsAgainTowardsAHistoryThatPartsOnlyFromWhatTheSecondTryCopied(boolean checkpoints) throws IOException {
        copyAndRestart(goal, true);
        copyAndRestart(journal.beyond(goal, 30), checkpoints);

        assertThat(finish(journal.beyond(goal, 40))).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsCopiesAreNeverReadInPlaceOfEntriesThatAreCommittedInstead(boolean checkpoints) throws IOException {
        copyAndRestart(goal, checkpoints);

        for (int i = 0; i < 50; i++) {
            journal.produce(journal.somePartition(journal.history()), 100);
        }

        workload.checkEverything();
        workload.running().runFor(200);
        workload.crashAndCheck();
        assertThat(journal.replica().retainedBytes())
                .isEqualTo(journal.replica().state().retainedBytes());
    }

    @Test
    void itMayBeCutShortAnywhere() throws IOException {
        for (int allowedChanges = 0; ; allowedChanges++) {
            workload = new Workload(3);
            journal = workload.journals.getFirst();
            goal = journal.beyond(committed(), 80);
            workload.disk().failAfter(allowedChanges);
            journal.copyTowards(goal, () -> workload.running().runFor(100));
            workload.settle();
            if (workload.running().failures.isEmpty()) {
                assertThat(allowedChanges).isGreaterThan(5);
                return;
            }
            workload.reopen(workload.disk().afterPowerCut(new SplittableRandom(allowedChanges)), true);
            workload.settle();
            finish(journal.beyond(goal, 10));
        }
    }

    @Test
    void aRestartDoesNotReviveThoseOfAShelvedReplica() throws IOException {
        copyAndRestart(goal, true);
        int number = workload.store().shelve(journal.id());
        workload.running().drainForeground();
        workload.running().tick();
        workload.running().drainForeground();

        var restarted = new RunningStore(workload.disk().copy(), StoreConfig.tiny(1), new SplittableRandom(1));

        assertThat(restarted.store.shelved()).containsExactly(number);
        Replica shelved = restarted.store.replica(number);
        assertThat(shelved.retainedBytes()).isEqualTo(shelved.state().retainedBytes());
    }
}
