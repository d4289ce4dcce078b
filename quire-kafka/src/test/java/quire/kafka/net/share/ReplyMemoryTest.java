package quire.kafka.net.share;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplyMemoryTest {
    private static final int LIMIT_BYTES = 1 << 20;

    @Test
    void repliesThatWaitToBeBuiltGetTheRoomThatANewcomerWould() {
        var replies = new ReplyMemory(new MemoryPool(LIMIT_BYTES, Runnable::run, new HugeRequests()), false);
        List<String> built = new ArrayList<>();
        replies.add(LIMIT_BYTES);
        for (String name : List.of("first", "second")) {
            replies.joinLineToBuild(() -> {
                built.add(name);
                replies.add(LIMIT_BYTES);
            });
        }
        replies.add(-LIMIT_BYTES / 4);
        assertThat(built).isEmpty();

        replies.letBuildersGoFirst();

        assertThat(built).containsExactly("first");
        assertThat(replies.affords(LIMIT_BYTES)).isFalse();
    }
}
