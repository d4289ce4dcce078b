package quire.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Every node gets a new address, and the settings have only those of the seeds, 1 to 3. */
@Execution(ExecutionMode.CONCURRENT)
class MovedVotersTest {
    @TempDir
    Path root;

    @Test
    void eachMovedVoterGivesItsOwnNewAddressForTheMetadataAndTheNextRoster() throws IOException {
        try (Voters voters = new Voters(root, 3, 5)) {
            voters.found();
            voters.changeTo(1, 2, 3, 4, 5);

            moveAndStart(voters);

            for (int id : voters.all()) {
                assertThat(voters.quorum(id).voters()).containsAllEntriesOf(voters.addressesOf(id));
            }
        }
    }

    @Test
    void aFormerVoterTakesASeatAgainThoughItsRosterHasOnlyOldAddresses() throws IOException {
        try (Voters voters = new Voters(root, 3, 6)) {
            foundAndSeatThreeToFive(voters);
            voters.changeTo(4, 5, 6);
            voters.await("it to give up its seat", () -> !voters.quorum(3).hasSeat());
            moveAndStart(voters);
            voters.recordControllers(4, 5, 6);

            voters.changeTo(3, 4, 5);

            assertThat(voters.status(3).mayVote()).isTrue();
        }
    }

    @Test
    void aVoterThatMissedTheLastChangeLearnsOfItAfterTheMove() throws IOException {
        try (Voters voters = new Voters(root, 3, 6)) {
            foundAndSeatThreeToFive(voters);
            Path beforeTheChange = voters.copyDisk(5);
            voters.changeTo(4, 5, 6);
            voters.stop(voters.all());
            voters.replaceDisk(5, beforeTheChange);

            voters.moveAll();
            voters.start(4, 5, 6);

            voters.commit("moved");
            voters.awaitAgreement();
            assertThat(voters.quorum(5).voters()).containsOnlyKeys(4, 5, 6);
        }
    }

    @Test
    void theOthersElectALeaderThoughOneMovedVoterHasLostItsDisk() throws IOException {
        try (Voters voters = new Voters(root, 3, 5)) {
            foundAndSeatThreeToFive(voters);
            voters.recordControllers(3, 4, 5);
            voters.stop(voters.all());
            voters.wipe(4);

            voters.moveAll();
            voters.start(voters.all());

            voters.commit("moved");
        }
    }

    private static void foundAndSeatThreeToFive(Voters voters) throws IOException {
        voters.found();
        voters.changeTo(1, 2, 3, 4, 5);
        voters.changeTo(3, 4, 5);
    }

    private static void moveAndStart(Voters voters) throws IOException {
        voters.stop(voters.all());
        voters.moveAll();
        voters.start(voters.all());
        voters.commit("moved");
        voters.awaitAgreement();
    }
}
