package quire.node.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.groups.api.ListingShares.CLIENT_TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quire.kafka.cluster.UnadvertisedBrokers;

@Timeout(60)
class UnadvertisedBrokerFilesTest {
    private final AtomicLong nanos = new AtomicLong();
    private final UnadvertisedBrokers unadvertised = new UnadvertisedBrokers(nanos::get);

    @TempDir
    Path data;

    @Test
    void aNodeThatIsKilledStillKnowsWhomItLeftOut() throws Exception {
        var files = UnadvertisedBrokerFiles.keep(data, unadvertised);
        unadvertised.note(4);
        awaitFile(true);

        assertThat(omittedAfterARestart()).containsExactly(4);
        DataFolder.check(data);
        files.close();
    }

    @Test
    void aNodeForgetsWhomItLeftOutOverAMinuteAgo() throws Exception {
        var files = UnadvertisedBrokerFiles.keep(data, unadvertised);
        unadvertised.note(4);
        awaitFile(true);
        nanos.addAndGet(CLIENT_TIMEOUT.toNanos());
        files.close();
        awaitFile(false);

        assertThat(omittedAfterARestart()).isEmpty();
    }

    private void awaitFile(boolean exists) throws InterruptedException {
        while (Files.exists(data.resolve("omitted-4")) != exists) {
            Thread.sleep(2);
        }
    }

    private List<Integer> omittedAfterARestart() throws IOException {
        var restored = new UnadvertisedBrokers(() -> 0);
        UnadvertisedBrokerFiles.keep(data, restored).close();
        return IntStream.rangeClosed(1, 5)
                .filter(node -> restored.wasOmittedWithin(node, CLIENT_TIMEOUT))
                .boxed()
                .toList();
    }
}
