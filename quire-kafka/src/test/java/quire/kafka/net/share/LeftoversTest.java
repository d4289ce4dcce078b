package quire.kafka.net.share;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeftoversTest {
    @Test
    void aTenantKeepsAtMostHalfOfWhatTheOthersLeave() {
        Leftovers leftovers = new Leftovers();

        assertThat(leftovers.tryKeep("mallory", 16 << 20)).isTrue();
        assertThat(leftovers.tryKeep("mallory", 1)).isFalse();
        assertThat(leftovers.tryKeep("acme", 8 << 20)).isTrue();
        assertThat(leftovers.tryKeep("acme", 8 << 20)).isFalse();

        leftovers.release("mallory", 16 << 20);
        assertThat(leftovers.tryKeep("acme", 8 << 20)).isTrue();
    }
}
