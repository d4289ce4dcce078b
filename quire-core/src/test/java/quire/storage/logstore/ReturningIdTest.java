package quire.storage.logstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.model.Batches;
import quire.model.CommittedBatch;
import quire.model.Entry;
import quire.model.OffsetRange;
import quire.model.Payload;
import quire.partition.JournalState;
import quire.partition.StateDiff;
import quire.storage.Replica;

/** A follower is away while a partition is deleted, and while its id returns from offset 0. */
class ReturningIdTest {
    private static final long ID = 1;

    private final Workload workload = new Workload(1);
    private final Replica leader = workload.store().replica(0);
    private final Replica follower = workload.store().replica(1);

    ReturningIdTest() throws IOException {}

    @ParameterizedTest(name = "it had trimmed early: {0}")
    @ValueSource(booleans = {false, true})
    void itCatchesUpWithTheNewMessagesAndServesNoneOfTheOld(boolean trimsEarly) throws IOException {
        for (int i = 0; i < 5; i++) {
            Payload old = nextBatch();
            commit(old, leader);
            commit(old, follower);
        }
        commit(new Payload.DeletePartitions(List.of(ID)), leader);
        if (trimsEarly) {
            follower.trimEarly(leader.state());
        }
        for (int i = 0; i < 8; i++) {
            commit(nextBatch(), leader);
        }

        for (OffsetRange range : StateDiff.rangesAdded(follower.state(), leader.state())) {
            follower.storeCopies(leader.read(range, 1 << 20));
            workload.running().runFor(6_000);
        }
        follower.install(JournalState.decode(leader.state().encode()));

        for (int round = 0; round < 2; round++) {
            assertThat(follower.freshBatches(ID, 0, 1 << 20)).allMatch(batch -> batch.timeMillis() > 5);
            for (Replica replica : List.of(leader, follower)) {
                assertThat(replica.read(new OffsetRange(ID, 0, Long.MAX_VALUE), 1 << 20))
                        .map(CommittedBatch::timeMillis)
                        .containsExactly(6L, 7L, 8L, 9L, 10L, 11L, 12L, 13L);
            }
            workload.running().runFor(60_000);
        }
    }

    private Payload nextBatch() {
        Payload.Batch batch = new History(List.of()).batch(ID, 50, workload.random);
        Batches.stamp(batch.bytes(), leader.state().nextOffset(ID), 1);
        return batch;
    }

    private static void commit(Payload payload, Replica replica) {
        replica.append(new Entry(replica.end(), 1, replica.end(), payload));
        replica.commit(replica.end());
    }
}
