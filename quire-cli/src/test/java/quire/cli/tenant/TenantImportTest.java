package quire.cli.tenant;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quire.cli.tenant.TenantImportCommand.Row;
import quire.input.InputException;

class TenantImportTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "acme,twelve-or-more\nshop,\"red,green;\"\"blue\"\"\"\n",
                "\uFEFFacme,twelve-or-more\r\nshop,\"red,green;\"\"blue\"\"\"",
                "acme,twelve-or-more\r\r  \rshop,\"red,green;\"\"blue\"\"\"\r,,\r",
                " acme , twelve-or-more ,\n\"shop\", \"red,green;\"\"blue\"\"\" ,\n",
                "acme;twelve-or-more\nshop;\"red,green;\"\"blue\"\"\"\n",
                "acme\ttwelve-or-more\nshop\tred,green;\"blue\"\n",
                "Tenant name,Initial password\nacme,twelve-or-more\nshop,\"red,green;\"\"blue\"\"\"\n",
                "password,notes,tenant\ntwelve-or-more,\"two\nlines\",acme\n\"red,green;\"\"blue\"\"\",,shop\n"
            })
    void aTenantGetsThePasswordInItsCellHoweverTheListWasSaved(String text) throws IOException {
        assertThat(read(text))
                .containsExactly(
                        new Row("acme", "twelve-or-more", false), new Row("shop", "red,green;\"blue\"", false));
    }

    @ParameterizedTest
    @ValueSource(strings = {"acme\nshop\n", "Name\nacme\t\nshop", "tenant,password\nacme,\nshop\n"})
    void aRowWithoutAPasswordGetsANewOne(String text) throws IOException {
        assertThat(read(text)).allMatch(Row::generated).extracting(Row::name).containsExactly("acme", "shop");
    }

    static Stream<Arguments> mistakes() {
        return Stream.of(
                Arguments.of("acme\n\nshop,red,green,blue-42", ", line 3: there are 4 cells"),
                Arguments.of("acme\nshop,\"twelve-or-more\nbank\n", ", line 2: a quoted cell must end"),
                Arguments.of("acme\nshop,\"twelve\"-or-more\n", ", line 2: a quoted cell must end"),
                Arguments.of("acme\nshop\nacme\n", ", line 3: this tenant is already on line 1"),
                Arguments.of("acme\nshop,short\n", ", line 2: a password must have from 12"),
                Arguments.of("acme,\"twelve-or\nmore\"\n", ", line 1: the password has a line break"),
                Arguments.of("tenant,password,x\nacme,,\"a\nb\"\n,twelve-or-more", ", line 4: the tenant's name is"),
                Arguments.of("Our tenants\nacme\n", ", line 1: a tenant's name has up to 64"),
                Arguments.of("Export\ntenant,initial password\nacme", ", line 2: a header must be the first row"),
                Arguments.of("Export\n\ntenant,password,contact\nacme", ", line 3: a header must be the first row"),
                Arguments.of("Tenants\npassword,tenant\n,acme", ", line 2: a header must be the first row"),
                Arguments.of("Made,1 May,by us\ntenant,password\nacme", ", line 2: a header must be the first row"),
                Arguments.of("Firm,Initial password\nacme", ", line 1: this may be a header or a tenant"),
                Arguments.of("tenant,contact address\nacme", ", line 1: this may be a header or a tenant"),
                Arguments.of("name,login,password\nAcme,acme", ", line 1: two columns could hold the names"),
                Arguments.of("tenant,password\n", ": it lists no tenant"),
                Arguments.of("", ": it lists no tenant"));
    }

    @ParameterizedTest
    @MethodSource("mistakes")
    void aMistakeIsRefusedWithItsFileLineAndCause(String text, String message) {
        assertThatExceptionOfType(InputException.class)
                .isThrownBy(() -> read(text))
                .withMessageStartingWith(dir.resolve("tenants.csv") + message)
                .withMessageNotContaining("twelve");
    }

    @Test
    void aListInAnotherEncodingIsRefusedRatherThanGivenOtherPasswords() throws IOException {
        Path latin = Files.writeString(dir.resolve("latin"), "acme\nshop,zwölf-oder-mehr\n", ISO_8859_1);
        Path wide = Files.writeString(dir.resolve("wide"), "acme\n", UTF_16);

        assertThatExceptionOfType(InputException.class)
                .isThrownBy(() -> TenantImportCommand.read(latin))
                .withMessageContaining("latin, line 2: this isn't UTF-8");
        assertThatExceptionOfType(InputException.class)
                .isThrownBy(() -> TenantImportCommand.read(wide))
                .withMessageContaining("wide, line 1: this isn't UTF-8");
    }

    @Test
    void randomTextIsReadOrRefusedByName() throws IOException {
        String[] parts = {"acme", "tenant", "password", "twelve-or-more", ",", ";", "\t", "\"", " ", "\n", "\r"};
        var random = new Random(1);
        for (int i = 0; i < 2000; i++) {
            var text = new StringBuilder();
            random.ints(random.nextInt(10), 0, parts.length).forEach(part -> text.append(parts[part]));
            try {
                assertThat(read(text.toString())).isNotEmpty();
            } catch (InputException e) {
                assertThat(e).hasMessageContaining("tenants.csv");
            }
        }
    }

    private List<Row> read(String text) throws IOException {
        return TenantImportCommand.read(Files.writeString(dir.resolve("tenants.csv"), text));
    }
}
