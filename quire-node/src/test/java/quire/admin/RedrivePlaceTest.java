package quire.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RedrivePlaceTest {
    @ParameterizedTest
    @CsvSource({
        "workers, jobs, acme.jobs",
        "workers, acme.jobs, acme.jobs",
        "workers, acme.jobs, acme.acme.jobs",
        "acme.workers, jobs, acme.jobs",
        "acme.workers, jobs, jobs",
        "acme.workers, other.jobs, other.jobs"
    })
    void aPlaceThatDoesNotSayItsStyleStillFindsItsKeptLetters(String group, String savedName, String queue) {
        var saved = new OffsetAndMetadata(10, "redrive %s %s: 0=3".formatted(Uuid.ONE_UUID, savedName));

        var place = new RedrivePlace(Uuid.ONE_UUID, saved, 0, new LetterOrigins(group, "acme.workers"), Set.of(queue));

        assertThat(place.offsetOf(new TopicPartition(queue, 0))).isEqualTo(3);
        assertThat(place.toCommit().metadata()).endsWith(" full " + queue + ": 0=3");
    }
}
