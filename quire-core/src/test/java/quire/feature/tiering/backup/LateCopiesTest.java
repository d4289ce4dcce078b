package quire.feature.tiering.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LateCopiesTest {
    private static final long TABLE = 1 << 20;

    private final LateCopies late = new LateCopies();

    private boolean holdsCleaningAfter(long generation, long missingBytes) {
        late.update(
                List.of(new ManifestDraft.Uncopied(TABLE, generation, missingBytes, List.of())), Set.of(TABLE), true);
        return late.holdsCleaningOf(TABLE);
    }

    @Test
    void aCleaningThatWasAlreadyUnderWayDoesNotLetTheNextBegin() {
        assertThat(holdsCleaningAfter(1, 40)).isTrue();
        assertThat(holdsCleaningAfter(2, 40)).isTrue();
        assertThat(holdsCleaningAfter(2, 30)).isTrue();
    }

    @Test
    void aTableThatIsFinishedOrHasHadNoTurnWaitsUntilABackupHasBoth() {
        long other = 2 * TABLE;
        var waiting = new ManifestDraft.Uncopied(other, 1, 100, List.of());
        late.update(List.of(new ManifestDraft.Uncopied(TABLE, 1, 40, List.of()), waiting), Set.of(TABLE, other), false);
        late.update(List.of(new ManifestDraft.Uncopied(TABLE, 1, 20, List.of()), waiting), Set.of(other), false);
        assertThat(List.of(TABLE, other)).allMatch(late::holdsCleaningOf);

        late.update(List.of(waiting), Set.of(), true);
        assertThat(List.of(TABLE, other)).noneMatch(late::holdsCleaningOf);
    }

    @Test
    void aTableThatIsWrittenFasterThanItIsCopiedIsCleanedAllTheSame() {
        assertThat(holdsCleaningAfter(1, 40)).isTrue();
        assertThat(holdsCleaningAfter(1, 50)).isFalse();
    }
}
