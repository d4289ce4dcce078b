package quire.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.kafka.batch.StoredRecords;
import quire.model.entry.BatchBytes;

class ShownMessageTest {
    private static final int STEP_BYTES = 16 << 10;

    @ParameterizedTest
    @CsvSource({
        "Order-7, oRDER, true",
        "MÜLLER, müller, true",
        "Straße, STRASSE, true",
        "Привет, пРИВЕТ, true",
        "ΟΔΟΣΤΡΩΜΑ, οδος, true",
        "東京都, 東京都, true",
        "Müller, Muller, false"
    })
    void aSearchIgnoresCaseWhereverAStepEnds(String word, String text, boolean isFound) throws IOException {
        for (int before = STEP_BYTES - 20; before <= STEP_BYTES; before++) {
            assertThat(contains(".".repeat(before) + word + "...", text)).isEqualTo(isFound);
        }
    }

    private static boolean contains(String value, String text) throws IOException {
        var batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(value.getBytes(UTF_8)));
        try (var records = new StoredRecords(new BatchBytes(Utils.toArray(batch.buffer())))) {
            assertThat(records.next()).isTrue();
            return ShownMessage.ifContaining(text, 0, records, TopicReader.Outcome.COMMITTED)
                    .isPresent();
        }
    }
}
