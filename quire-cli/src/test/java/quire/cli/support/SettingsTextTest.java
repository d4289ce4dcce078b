package quire.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;

class SettingsTextTest {
    private static final Map<String, String> AWKWARD =
            Map.of("ssl.truststore.location", "/é\\u #1\ngroup.id=x\r/ca.pem");

    @Test
    void javaReadsBackWhatWasWritten() throws IOException {
        var read = new Properties();

        read.load(new ByteArrayInputStream(SettingsText.forJava(AWKWARD).getBytes(UTF_8)));

        assertThat(read).isEqualTo(AWKWARD);
    }

    @Test
    void aValueThatLibrdkafkaWouldTakeForTwoIsRefused() {
        assertThatThrownBy(() -> SettingsText.forLibrdkafka(AWKWARD)).hasMessageContaining("line break");
    }
}
