package quire.quorum;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quire.controller.commit.Quorum;

/** Old copies of most voters use terms again, so the same term and index no longer mean the same entry. */
class VoterOfALostHistoryTest {
    @TempDir
    Path root;

    @Test
    void aVoterThatReturnsAfterTheOthersWentOnFromOldCopiesDoesNotVoteWithAnotherState() throws IOException {
        try (Voters voters = new Voters(root, 5)) {
            voters.found();
            voters.stop(voters.all());
            Map<Integer, Path> backups = new HashMap<>();
            for (int id : voters.allBut(5)) {
                backups.put(id, voters.copyDisk(id));
            }
            voters.start(voters.all());
            voters.commit("lost");
            voters.awaitAgreement();
            voters.stop(voters.all());

            voters.forgetAcknowledged("lost");
            for (int id : voters.allBut(5)) {
                voters.replaceDisk(id, requireNonNull(backups.get(id)));
            }
            voters.start(voters.allBut(5));
            voters.commit("since");
            voters.commit("later");
            voters.start(5);
            // The terms are usually equal. If the lost history took more elections, the fifth rightly stays out.
            voters.await("the fifth's term", () -> voters.status(5).term() > 0);
            if (voters.status(5).term() > voters.status(voters.leader()).term()) {
                skipTo(Quorum.TERMS_PER_LOSS, voters);
            }
            voters.commit("last");
            voters.await(
                    "the fifth to vote and follow",
                    () -> voters.status(5).mayVote() && voters.ledger(5).names().contains("last"));

            assertThat(voters.ledger(5).names())
                    .isEqualTo(voters.ledger(voters.leader()).names());
        }
    }

    @Test
    void aLongerLostHistoryIsGivenUpTooAndWinsNoElectionOnceTheTermsHaveJumped() throws IOException {
        try (Voters voters = new Voters(root, 5)) {
            voters.found();
            voters.stop(voters.all());
            Map<Integer, Path> backups = new HashMap<>();
            for (int id : voters.allBut(5)) {
                backups.put(id, voters.copyDisk(id));
            }
            voters.start(voters.all());
            for (int lost = 0; lost < 20; lost++) {
                voters.commit("lost");
                voters.forgetAcknowledged("lost");
            }
            voters.awaitAgreement();
            voters.stop(voters.all());
            for (int id : voters.allBut(5)) {
                voters.replaceDisk(id, requireNonNull(backups.get(id)));
            }
            voters.start(voters.allBut(5));
            voters.commit("since");

            skipTo(Quorum.TERMS_PER_LOSS, voters);
            voters.commit("later");
            voters.awaitAgreement();
            voters.stop(voters.allBut(5));
            voters.start(voters.all());
            voters.commit("last");

            voters.awaitAgreement();
            assertThat(voters.ledger(5).names()).doesNotContain("lost");
        }
    }

    @Test
    void aLostHistoryWithLaterTermsDoesNotOverruleWhatTheOthersHaveDoneSince() throws IOException {
        try (Voters voters = new Voters(root, 5)) {
            voters.found();
            voters.stop(voters.all());
            Map<Integer, Path> backups = new HashMap<>();
            for (int id : voters.allBut(5)) {
                backups.put(id, voters.copyDisk(id));
            }
            voters.start(voters.all());
            skipTo(1000, voters);
            voters.commit("lost");
            voters.awaitAgreement();
            voters.stop(voters.all());
            voters.forgetAcknowledged("lost");
            for (int id : voters.allBut(5)) {
                voters.replaceDisk(id, requireNonNull(backups.get(id)));
            }
            voters.start(voters.allBut(5));
            voters.commit("since");
            voters.awaitAgreement();

            voters.start(5);
            voters.await("a reason", () -> voters.status(5).waitingFor().contains("gone back to older metadata"));

            skipTo(Quorum.TERMS_PER_LOSS, voters);
            voters.commit("last");
            voters.awaitAgreement();
            assertThat(voters.ledger(5).names()).doesNotContain("lost");
        }
    }

    private static void skipTo(long term, Voters voters) {
        voters.await("the terms to jump", () -> {
            int leader = voters.leader();
            boolean hasJumped = voters.ledger(leader).leadingTerm > term;
            if (!hasJumped) {
                voters.quorum(leader).skipTo(term);
            }
            return hasJumped;
        });
    }
}
