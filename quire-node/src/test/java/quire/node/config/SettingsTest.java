package quire.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettingsTest {
    @Test
    void theCommandLineWinsOverTheFileAndTheFileOverTheDefault(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("quire.properties"), "# a comment\nrack = east \njournals=30\n");

        Settings settings = Settings.DEFAULTS.withFile(file).with(Map.of("journals", "300"));

        assertThat(settings.get(Settings.JOURNALS)).isEqualTo(300);
        assertThat(settings.get(Settings.RACK)).isEqualTo("east");
        assertThat(settings.get(Settings.TOPICS_AUTO_CREATE)).isFalse();
    }

    @Test
    void aBucketShortensTheGraceUnlessItIsGiven() {
        Settings withBucket = Settings.DEFAULTS.with(Map.of("bucket.name", "quire"));
        assertThat(Settings.DEFAULTS.rebuildGraceSeconds()).isEqualTo(600);
        assertThat(withBucket.rebuildGraceSeconds()).isEqualTo(180);
        assertThat(withBucket.with(Map.of("rebuild.grace.seconds", "600")).rebuildGraceSeconds())
                .isEqualTo(600);
    }

    @Test
    void aMistakeIsNamed() {
        assertThatThrownBy(() -> Settings.DEFAULTS.with(Map.of("jornals", "3"))).hasMessageContaining("'jornals'");
        assertThatThrownBy(() -> Settings.DEFAULTS.with(Map.of("journals", "-1")))
                .hasMessage("setting journals must be a whole number from 0 to 10000, not '-1'");
        assertThatThrownBy(() -> Settings.DEFAULTS.with(Map.of("topics.auto.create", "yes")))
                .hasMessage("setting topics.auto.create must be true or false, not 'yes'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\uFEFFrack=c\r\nwindow.bytes=8388608\r\nrebuild.grace.seconds=3600",
                "# é\r  rack : c\t\r\rwindow.bytes = 8 MiB\rrebuild.grace.seconds=\\\r  1h\rrack=c"
            })
    void aFileGivesTheSameSettingsHoweverItWasSaved(String text, @TempDir Path dir) throws IOException {
        Settings settings = Settings.DEFAULTS.withFile(Files.writeString(dir.resolve("f"), text));

        assertThat(settings.get(Settings.RACK)).isEqualTo("c");
        assertThat(settings.get(Settings.WINDOW_BYTES)).isEqualTo(8 << 20);
        assertThat(settings.get(Settings.REBUILD_GRACE_SECONDS)).isEqualTo(3600);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "auth=none | auth has another value on line 1",
                "rack=c # note | a comment needs a line of its own",
                "rack=\"c\" | the quotes would be part of the value",
                "rack=c\u00a0 | there is an invisible character",
                "rack=C:\\users | \\u must have four",
                "[quire] | unknown setting",
                "front.door=door | setting front.door must be HOST:PORT",
                "window.bytes=16M | setting window.bytes must be bytes from 65536"
            })
    void aMistakeInAFileIsRefusedWithItsLineAndCause(String line, String cause, @TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("f"), "auth=scram\n\n" + line + "\n");

        assertThatThrownBy(() -> Settings.DEFAULTS.withFile(file)).hasMessageStartingWith(file + ", line 3: " + cause);
    }

    @Test
    void theReferenceIsUpToDate() {
        assertThat(Path.of("../docs/reference/configuration.md"))
                .as("run: bin/quire settings > docs/reference/configuration.md")
                .hasContent(SettingsReference.markdown());
    }
}
