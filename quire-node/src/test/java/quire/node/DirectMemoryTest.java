package quire.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.input.InputException;
import quire.storage.StoreConfig;

class DirectMemoryTest {
    @ParameterizedTest
    @ValueSource(longs = {64, 128, 256, 499, 500, 512, 1024, 2048, 65_536})
    void whatTheLauncherAllowsLeavesRoomForTheLinks(long heapMib) {
        long limitMib = heapMib < 500 ? 512 : heapMib;

        assertThat(memory(limitMib, heapMib).queuedBytes()).isBetween(64L << 20, limitMib << 20);
    }

    @Test
    void tooLowALimitIsRefusedWithTheSum() {
        assertThatThrownBy(memory(512, 1024)::queuedBytes)
                .isInstanceOf(InputException.class)
                .hasMessageContainingAll("needs 784 MiB", "may have 512", "-XX:MaxDirectMemorySize");
    }

    private static DirectMemory memory(long limitMib, long heapMib) {
        return new DirectMemory(
                limitMib << 20,
                heapMib << 20,
                StoreConfig.sizedFor(1, heapMib << 20).cacheBytes(),
                true);
    }
}
