package quire.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PasswordTest {
    @ParameterizedTest
    @CsvSource({
        "'twelve-or-more ', begins or ends with a space",
        "' twelve-or-more', begins or ends with a space",
        "twelve\u00A0or-more, invisible character",
        "twelve\u200Bor-more, invisible character",
        "twelve-or-mo\u0308re, separate accent"
    })
    void aPasswordThatLooksLikeAnotherIsKeptWithAWarning(String password, String cause) throws IOException {
        assertThat(warningsAbout(password))
                .contains("standard input, line 1", cause)
                .doesNotContain("twelve");
    }

    @ParameterizedTest
    @ValueSource(strings = {"twelve or more", "zwölf-oder-mehr"})
    void anyOtherIsKeptInSilence(String password) throws IOException {
        assertThat(warningsAbout(password)).isEmpty();
    }

    private static String warningsAbout(String password) throws IOException {
        var said = new ByteArrayOutputStream();
        PrintStream stderr = System.err;
        System.setErr(new PrintStream(said, true, UTF_8));
        try {
            assertThat(Password.read(new ByteArrayInputStream(password.getBytes(UTF_8))))
                    .isEqualTo(password);
        } finally {
            System.setErr(stderr);
        }
        return said.toString(UTF_8);
    }
}
