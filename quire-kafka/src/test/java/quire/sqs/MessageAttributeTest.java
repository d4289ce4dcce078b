package quire.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageAttributeTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"0", "0e200", "-1.50", "1e126", "-1E+126", "1e-128", "12345678901234567890123456789012345678"})
    void aNumberWithinAmazonsRangeIsTaken(String text) {
        assertThat(number(text).objection()).isNull();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1.1e126",
                "-1e200",
                "9e-129",
                "1e2147483647",
                "\u0661\u0662",
                "NaN",
                "123456789012345678901234567890123456789"
            })
    void anyOtherIsRefused(String text) {
        assertThat(number(text).objection()).contains("must be a number");
    }

    private static MessageAttribute number(String text) {
        return new MessageAttribute("n", "Number", ByteBuffer.wrap(text.getBytes(UTF_8)));
    }
}
