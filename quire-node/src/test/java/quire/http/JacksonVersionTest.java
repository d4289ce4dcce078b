package quire.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.Version;
import org.junit.jupiter.api.Test;

/** Kafka's libraries bring a Jackson of their own, and 2.19 has published advisories. */
class JacksonVersionTest {
    @Test
    void noDependencyTakesTheParserBackToAnOlderRelease() {
        assertThat(new Version[] {
                    com.fasterxml.jackson.core.json.PackageVersion.VERSION,
                    com.fasterxml.jackson.databind.cfg.PackageVersion.VERSION
                })
                .allMatch(version -> version.getMinorVersion() >= 22);
    }
}
