package quire.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.system.Directories;
import quire.system.TestBucket;
import quire.system.TestCluster;

/** What a release has left in a bucket can be restored by every later one. */
class ReleasedBackupsTest {
    @ParameterizedTest
    @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0"})
    void aReleasesBackupsAreRestoredWhole(String release) throws Exception {
        Path server = Directories.temporary("quire-bucket");
        new SavedBucket(release).archive().unpackInto(server);
        try (var bucket = new TestBucket(server, "127.0.0.1");
                var cluster = bucket.configure(TestCluster.ofNodes(3), "restored", 5, 60)
                        .start()) {
            var outcome = cluster.quire("restore", "--from-prefix", SavedBucket.PREFIX);
            if (release.equals("0.2.0")) {
                assertThat(outcome.exitCode()).isOne();
                assertThat(cluster.admin().listTopics().names().get()).isEmpty();
                outcome = cluster.quire("restore", "--from-prefix", SavedBucket.PREFIX, "--accept-missing");
            }
            assertThat(outcome.checked())
                    .contains(release.equals("0.2.0") ? "any topic: " : "acknowledged before 20")
                    .doesNotContain("null");

            assertThat(withoutRoutes(ClusterContents.of(cluster)))
                    .isEqualTo(withoutRoutes(Files.readAllLines(server.resolve(SavedCluster.CONTENTS))));
            var samples = new FeatureSamples(cluster);
            assertThat(samples.committedIn(FeatureSamples.PAYMENTS)).containsExactly("committed");
            assertThat(samples.work(1)).singleElement().asString().startsWith("hard ");
            if (release.equals("0.4.0")) {
                ReleasedSqsQueues.assertAreKept(cluster);
            }
            assertThat(cluster.quire("tenant", "list").checked())
                    .contains("acme", "dormant")
                    .doesNotContain("gone");
            assertThat(cluster.quire("tier", "verify").checked()).contains("all are sound");
        }
    }

    private static List<String> withoutRoutes(List<String> contents) {
        return contents.stream().filter(line -> !line.contains("Route[")).toList();
    }
}
