package quire.broker.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueryWindowTest {
    private static final int MIB = 1 << 20;

    private final QueryWindow window = new QueryWindow();

    /** Returns how many reads of a MiB it was allowed. */
    private int fill(String tenant) {
        int reads = 0;
        for (; !window.isFull() && window.admits(tenant); reads++) {
            window.add(tenant, MIB);
        }
        return reads;
    }

    @Test
    void tenantsWithBacklogsLeaveRoomForOneReadOfEachOther() {
        assertThat(fill("first")).isEqualTo(8);
        assertThat(fill("second")).isEqualTo(8);
        assertThat(fill("third")).isEqualTo(1);
        assertThat(fill("fourth")).isEqualTo(1);

        window.add("third", -MIB);

        assertThat(fill("first")).isZero();
        assertThat(fill("third")).isEqualTo(1);
    }

    @Test
    void aCrowdOfTenantsStaysWithinWhatALinkQueues() {
        int reads = 0;
        for (int tenant = 0; tenant < 1000; tenant++) {
            reads += fill("tenant" + tenant);
        }

        assertThat(reads).isEqualTo(24);
    }
}
