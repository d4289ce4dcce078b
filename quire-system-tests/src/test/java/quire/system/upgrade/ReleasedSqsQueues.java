package quire.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import quire.system.TestCluster;

/** Checks the {@link SqsSamples} that a release has stored. */
public final class ReleasedSqsQueues {
    private ReleasedSqsQueues() {}

    public static void assertAreKept(TestCluster cluster) throws IOException {
        var samples = new SqsSamples(cluster);
        assertThat(samples.count(SqsSamples.TASKS)).isEqualTo(4);
        assertThat(samples.receive(SqsSamples.TASKS, 3)).containsExactlyInAnyOrder("released 2", "new 1", "delayed 1");
        assertThat(samples.count(SqsSamples.DEAD)).isOne();
        assertThat(samples.receive(SqsSamples.DEAD, 1))
                .singleElement()
                .asString()
                .startsWith("dead ");
    }
}
