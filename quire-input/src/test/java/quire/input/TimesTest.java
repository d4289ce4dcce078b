package quire.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-02",
                "2027-02-01",
                "2027-02-01T00",
                "2027-02-01T00:00Z",
                "2027-02-01T00:00:00.000Z",
                "2027-02-01T05:30+05:30"
            })
    void aMonthADayAndAnHourAreReadAsTheirStart(String text) {
        assertThat(Times.wholeHour("--from", text)).isEqualTo("2027-02-01T00:00:00Z");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "2027",
                "2027-02-30",
                "2027-13",
                "01/02/2027",
                "2027-02-01T09:30Z",
                "+999999-01",
                "2027-02-01T25"
            })
    void anythingElseIsRefusedByTheOptionsName(String text) {
        assertThatThrownBy(() -> Times.wholeHour("--from", text))
                .isInstanceOf(InputException.class)
                .hasMessageStartingWith("--from");
    }
}
