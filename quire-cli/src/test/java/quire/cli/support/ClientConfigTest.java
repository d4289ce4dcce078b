package quire.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import quire.http.client.HttpAccess;
import quire.input.InputException;
import quire.input.PemFile;
import quire.input.TextFile;
import quire.security.ClientLogin;
import quire.security.DevelopmentSecrets;

/** Whatever settings the Java client takes, the commands that use HTTP take too. */
class ClientConfigTest {
    private static final String MODULE = "org.apache.kafka.common.security.scram.ScramLoginModule required";
    private static final String LOGIN = "sasl.jaas.config=" + MODULE + " username=\"operator\" password=\"a #b\";\n";
    private static final String SECURE = "security.protocol=SASL_SSL\n";

    @TempDir
    static Path dir;

    @BeforeAll
    static void makeTrustStores() throws IOException, GeneralSecurityException {
        DevelopmentSecrets.makeCertificates(dir);
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        store.setCertificateEntry(
                "ca",
                new PemFile(TextFile.read(dir.resolve("ca.pem"))).certificates().getFirst());
        try (OutputStream out = Files.newOutputStream(dir.resolve("ca.p12"))) {
            store.store(out, "changeit".toCharArray());
        }
    }

    static Stream<String> validSettings() throws IOException {
        String pem = "ssl.truststore.type=PEM\nssl.truststore.location=" + dir.resolve("ca.pem");
        return Stream.of(
                "\uFEFF" + (LOGIN + SECURE + pem + "  \n").replace("\n", "\r\n"),
                SECURE + "sasl.jaas.config=" + MODULE + " \\\n  username='operator' \\\n  password = 'a #b' ;\n" + pem,
                "security.protocol = sasl_ssl \nsasl.jaas.config=" + MODULE + " username=operator password=\"a #b\";\n",
                SECURE + LOGIN
                        + "ssl.truststore.type=PKCS12\nssl.truststore.password=changeit\nssl.truststore.location="
                        + dir.resolve("ca.p12"),
                SECURE + LOGIN + "ssl.truststore.type=PEM\nssl.truststore.certificates="
                        + Files.readString(dir.resolve("ca.pem")).strip().replace("\n", " \\\n"));
    }

    @ParameterizedTest
    @MethodSource("validSettings")
    void settingsThatTheJavaClientTakesGiveTlsAndTheLogin(String text) throws IOException {
        HttpAccess access = given(text).access();

        assertThat(access.sockets()).isNotNull();
        assertThat(access.checksHostNames()).isTrue();
        assertThat(access.login()).isEqualTo(new ClientLogin("operator", "a #b", null));
    }

    static Stream<Arguments> mistakes() {
        return Stream.of(
                Arguments.of(SECURE + LOGIN.replace(";", ""), ", line 2: sasl.jaas.config must be MODULE"),
                Arguments.of(SECURE + LOGIN.replace(" password", "\npassword"), ", line 3: "),
                Arguments.of(LOGIN + "security.protocol=TLS", ", line 2: Invalid value TLS"),
                Arguments.of(
                        SECURE + LOGIN + "ssl.truststore.location=/none",
                        ", line 3: Failed to load SSL keystore /none"),
                Arguments.of(SECURE + "sasl.username=operator", ": sasl.jaas.config must be MODULE"));
    }

    @ParameterizedTest
    @MethodSource("mistakes")
    void aMistakeInClientSettingsIsNamedWithoutThePassword(String text, String message) {
        assertThatExceptionOfType(InputException.class)
                .isThrownBy(() -> given(text).access())
                .withMessageStartingWith(dir.resolve("client.properties") + message)
                .withMessageNotContaining("a #b");
    }

    @Test
    void theFilesAddressesCountUnlessTheCommandLineGivesOthers() throws IOException {
        Bootstrap bootstrap = given("bootstrap.servers=[::1]:1, b:2");
        assertThat(bootstrap).hasToString("[::1]:1,b:2");

        bootstrap.given = "c:3";
        assertThat(bootstrap).hasToString("c:3");
    }

    @Test
    void anApplicationsFileGivesOnlyItsConnection() throws IOException {
        Bootstrap bootstrap = given(SECURE + LOGIN + """
                group.id=billing
                group.instance.id=billing-1
                enable.auto.commit=true
                auto.offset.reset=latest
                max.poll.records=500
                request.timeout.ms=60000
                acks=0
                transactional.id=till
                """);

        assertThat(bootstrap.clientSettings()).containsOnlyKeys("security.protocol", "sasl.jaas.config");
        assertThat(bootstrap.ignoredSettings()).hasSize(8).contains("group.id");
    }

    @Test
    void aPasswordOnStandardInputLosesItsByteOrderMarkAndLineEnding() throws IOException {
        assertThat(Password.read(new ByteArrayInputStream("\uFEFFzwölf-oder-mehr\r\n".getBytes(UTF_8))))
                .isEqualTo("zwölf-oder-mehr");
    }

    private static Bootstrap given(String text) throws IOException {
        var bootstrap = new Bootstrap();
        bootstrap.clientConfig = Files.writeString(dir.resolve("client.properties"), text);
        return bootstrap;
    }
}
