package quire.cli.door;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quire.http.report.DoorReport;
import quire.model.metadata.Address;

class HaproxyConfigTest {
    @Test
    void aNodesStandInsAreOnTwoOtherHosts() {
        List<DoorReport.Node> nodes = IntStream.range(0, 9)
                .mapToObj(place -> new DoorReport.Node(place + 1, "host" + place / 3, 9092 + place % 3 * 4, "", false))
                .toList();

        String text = new HaproxyConfig(new Address("door", 9000), null, false, 100).text(nodes);

        assertThat(text.lines().filter(line -> line.contains("backup track")).limit(2))
                .map(line -> line.strip().split(" ")[2])
                .containsExactly("host1:9092", "host2:9092");
    }
}
