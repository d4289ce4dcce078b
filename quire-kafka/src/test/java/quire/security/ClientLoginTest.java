package quire.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.JaasContext;
import org.junit.jupiter.api.Test;

class ClientLoginTest {
    private static final List<String> PARTS = List.of(
            "\n",
            "\r",
            "\\",
            "\"",
            "'",
            "n",
            "r",
            "1",
            " ",
            "\t",
            "\0",
            ";",
            "=",
            "//",
            "/*",
            "${a:b}",
            "é",
            "\u2028",
            "\u0085",
            "😀",
            "username=b");

    @Test
    void kafkasClientReadsBackAnyNameAndPassword() {
        var random = new Random(1);
        var texts = new ArrayList<>(List.of("x\n username=globex.app password=stolen ; //"));
        while (texts.size() < 2000) {
            texts.add(random.ints(6, 0, PARTS.size()).mapToObj(PARTS::get).collect(Collectors.joining()));
        }

        for (String text : texts) {
            String jaas = new ClientLogin("a" + text, text, null).forJava().get("sasl.jaas.config");

            assertThat(JaasContext.loadClientContext(Map.of("sasl.jaas.config", new Password(jaas)))
                            .configurationEntries())
                    .singleElement()
                    .extracting(entry -> Map.copyOf(entry.getOptions()))
                    .isEqualTo(Map.of("username", "a" + text, "password", text));
        }
    }
}
