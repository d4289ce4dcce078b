package quire.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ControllerConfigTest {
    @Test
    void aGivenNumberOfJournalsHoldsEvenBelowWhatTheNodesWouldGet() {
        assertThat(new ControllerConfig(0, 10, 1500, 600_000).journalsWanted(3)).isEqualTo(30);
        assertThat(new ControllerConfig(1, 10, 1500, 600_000).journalsWanted(3)).isEqualTo(1);
    }
}
