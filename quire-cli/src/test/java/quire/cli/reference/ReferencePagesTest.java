package quire.cli.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ReferencePagesTest {
    @Test
    void theReferenceOfCommandsIsUpToDate() throws IOException {
        assertIsCurrent("commands.md", CommandReference.markdown());
    }

    @Test
    void theReferenceOfMetricsIsUpToDate() throws IOException {
        assertIsCurrent("metrics.md", MetricReference.markdown());
    }

    private static void assertIsCurrent(String page, String generated) throws IOException {
        Files.writeString(Path.of("target", page), generated);
        assertThat(Path.of("../docs/reference", page))
                .as("run: cp quire-cli/target/%s docs/reference/", page)
                .usingCharset(UTF_8)
                .hasContent(generated);
    }
}
