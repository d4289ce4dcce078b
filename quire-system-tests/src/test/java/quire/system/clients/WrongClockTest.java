package quire.system.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import quire.system.Await;
import quire.system.Processes;
import quire.system.ShiftedClocks;
import quire.system.TestCluster;

/** The nodes run under libfaketime, which shifts each one's wall clock by what a file says. */
@Execution(ExecutionMode.CONCURRENT)
class WrongClockTest {
    private static final String TOPIC = "acme.orders";
    private static final String GROUP = "acme.billing";
    private static final int PARTITIONS = 6;
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    @RegisterExtension
    final TestCluster cluster = TestCluster.ofNodes(3).set("journals", 4);

    private final ShiftedClocks clocks = new ShiftedClocks(cluster);

    private final List<KafkaConsumer<String, String>> members = new ArrayList<>();

    @BeforeAll
    static void needsLibfaketime() {
        assumeTrue(ShiftedClocks.areAvailable(), "libfaketime is missing; bin/install-checkers installs it");
    }

    @AfterEach
    void leave() {
        members.forEach(KafkaConsumer::close);
    }

    /** The members stay: a group that emptied in between got its assignment even when it went by the wall clock. */
    @Test
    void aNewMemberGetsPartitionsAfterItsCoordinatorsClockHasBeenAnHourAhead() throws Exception {
        cluster.createTopic(TOPIC, PARTITIONS);
        joinAndAwaitEqualShares("at the right time");
        int coordinator = coordinator();

        shiftClock(coordinator, Duration.ofHours(1));
        joinAndAwaitEqualShares("while the clock is ahead");
        shiftClock(coordinator, Duration.ZERO);

        joinAndAwaitEqualShares("after the clock has gone back");
    }

    private void joinAndAwaitEqualShares(String when) {
        Map<String, Object> settings = cluster.clientSettings();
        settings.putAll(Map.of("group.id", GROUP, "group.protocol", "consumer"));
        members.add(new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer()));
        members.getLast().subscribe(List.of(TOPIC));
        Await.until("a member that joins " + when + " has its share", PATIENCE, () -> {
            members.forEach(member -> member.poll(Duration.ofMillis(50)));
            return members.stream().allMatch(member -> member.assignment().size() == PARTITIONS / members.size());
        });
    }

    private int coordinator() throws Exception {
        var groups =
                cluster.admin().describeConsumerGroups(List.of(GROUP)).all().get();
        return groups.values().iterator().next().coordinator().id();
    }

    private void shiftClock(int node, Duration ahead) {
        clocks.writeShift(node, ahead);
        Await.sleep(ShiftedClocks.CLOCK_CACHE.multipliedBy(2));

        // A setting that libfaketime ignored would let the test pass with the right time.
        List<String> date = Stream.concat(clocks.wrapper(node).stream(), Stream.of("date", "+%s"))
                .toList();
        var shown = Instant.ofEpochSecond(
                Long.parseLong(Processes.run("", date).checked().strip()));
        assertThat(Duration.between(Instant.now(), shown)).isCloseTo(ahead, Duration.ofMinutes(10));
    }
}
