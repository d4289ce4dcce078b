package quire.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import quire.broker.ServingState;

/** What a front door is told. */
class ServingCheckTest {
    @Test
    void aNodeKeepsItsClientsWhileTheControllersHaveNoQuorum() {
        assertThat(Routes.serving(ServingState.SERVING).status()).isEqualTo(200);
        assertThat(Routes.serving(ServingState.ADRIFT).status()).isEqualTo(200);
    }

    @Test
    void oneThatTurnsClientsAwayIsSentNone() {
        assertThat(Routes.serving(ServingState.STARTING).status()).isEqualTo(503);
        assertThat(Routes.serving(ServingState.ISOLATED).status()).isEqualTo(503);
    }
}
