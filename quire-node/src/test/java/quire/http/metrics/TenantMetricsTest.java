package quire.http.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import quire.http.Response;
import quire.http.inventory.Inventory;
import quire.http.inventory.TenantInventories;
import quire.kafka.Caller;
import quire.kafka.net.share.ReplyMemory;

class TenantMetricsTest {
    private static final int BYTES_PER_GROUP = 3000;

    private final AtomicInteger turnsTaken = new AtomicInteger();

    @Test
    void onlyALargeAnswerWaitsForItsTurnAndOneBeyondTheLimitIsRefusedUnbuilt() {
        assertThat(scrape(1).status()).isEqualTo(Response.OK);
        assertThat(turnsTaken).hasValue(0);

        assertThat(scrape(ReplyMemory.LARGEST_BYTES / 16 / BYTES_PER_GROUP).status())
                .isEqualTo(Response.OK);
        assertThat(turnsTaken).hasValue(1);

        assertThatThrownBy(() -> scrape(ReplyMemory.LARGEST_BYTES / BYTES_PER_GROUP))
                .hasMessageContaining("an answer may have " + ReplyMemory.LARGEST_BYTES);
    }

    private Response scrape(long groups) {
        var group = new Inventory.GroupRow("acme." + "\"".repeat(500), "Empty", "consumer", 0, 0, 0, List.of());
        var inventory = new Inventory(List.of(), Collections.nCopies((int) groups, group), List.of(), true, true);
        return TenantMetrics.scrape(
                new TenantInventories.Aged(inventory, Duration.ZERO),
                "acme",
                Caller.ANYONE,
                turnsTaken::incrementAndGet);
    }
}
