package quire.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {"-A1", "=1+1", "+x", "@sum", "007", "1e5", "12345678901234567890", "2027-01", "TRUE", "mar1"})
    void aNameThatASpreadsheetWouldEvaluateStaysText(String name) {
        assertThat(Rows.csvText(name)).isEqualTo("'" + name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"acme", "tenant-17", "acme~3f9", "e", "2027-01-04T09:00:00Z"})
    void anOrdinaryNameOrATimeIsLeftAlone(String text) {
        assertThat(Rows.csvText(text)).isEqualTo(text);
    }

    @Test
    void separatorsAndQuotesStayInTheirCell() {
        assertThat(Rows.csvText("a,\"=b")).isEqualTo("\"a,\"\"=b\"");
    }
}
