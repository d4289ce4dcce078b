package quire.bucket;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.security.TlsLibrary;
import quire.spi.BucketException;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

class CredentialsFileTest {
    private static final String CLEAN = "[default]\naws_access_key_id = id\naws_secret_access_key = a/b+c\n";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                CLEAN,
                "\uFEFF[default]\r\naws_access_key_id=id\r\naws_secret_access_key=a/b+c",
                "# keys\n\n[quire]\naws_access_key_id = id  \naws_secret_access_key = a/b+c # until June\n",
                "[other]\naws_access_key_id = x\naws_secret_access_key = y\n" + CLEAN,
                "[default]\nAWS_ACCESS_KEY_ID=id\nAWS_SECRET_ACCESS_KEY=a/b+c\n",
                " [default]; ours\n  aws_access_key_id = id\n\taws_secret_access_key = a/b+c\n  ; old\n",
                "[profile quire]\naws_access_key_id: id\naws_secret_access_key : a/b+c\naws_session_token =\n",
                CLEAN + "s3 =\n  endpoint_url = http://127.0.0.1:1\n"
            })
    void theKeysAreTheSameHoweverTheFileWasSaved(String text) throws IOException {
        assertThat(open(text).resolveCredentials()).isEqualTo(AwsBasicCredentials.create("id", "a/b+c"));
    }

    @Test
    void aFileWithoutUsableKeysIsRefusedByNameAndNoSecretIsShown() throws IOException {
        assertThatThrownBy(open("aws_secret_access_key = hush\n")::resolveCredentials)
                .isInstanceOf(BucketException.class)
                .hasMessageContainingAll("credentials, line 1:", "[default]")
                .hasMessageNotContaining("hush");
        assertThatThrownBy(open("[default]\naws_secret_access_key hush\n")::resolveCredentials)
                .hasMessageContaining("line 2")
                .hasMessageNotContaining("hush");
        assertThatThrownBy(open("[default]\ncredential_process = true\n")::resolveCredentials)
                .hasMessageContaining("has no aws_access_key_id");
        assertThatThrownBy(open("[a]\n[b]\n")::resolveCredentials).hasMessageContaining("[default]");
        Path wide = Files.writeString(folder.resolve("wide"), CLEAN, UTF_16);
        assertThatThrownBy(new CredentialsFile(wide, Duration.ZERO)::resolveCredentials)
                .hasMessageContaining("UTF-8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"hush\"", "'hush'", "\u201Chush\u201D", "\u00A0hush", "hush\u00A0", "hu\u200Bsh"})
    void quotesAndInvisibleCharactersDoNotJoinAKey(String secret) throws IOException {
        assertThatThrownBy(open(CLEAN.replace("a/b+c", secret))::resolveCredentials)
                .hasMessageFindingMatch("line 3: .*(quotes|invisible)")
                .hasMessageNotContaining("hush");
    }

    @Test
    void keysThatComeLateAreAwaited() throws IOException {
        var keys = new CredentialsFile(folder.resolve("credentials"), Duration.ZERO);
        var address = new BucketAddress(URI.create("http://127.0.0.1:1"), "us-east-1", "quire", "");
        try (var bucket = new S3Bucket(address, keys, Duration.ofSeconds(30), TlsLibrary.BORINGSSL)) {
            assertThatThrownBy(bucket.list("", "")::join)
                    .cause()
                    .isInstanceOf(BucketException.class)
                    .hasMessageContainingAll("bucket.credentials", "no such file");
        }

        write(CLEAN);

        assertThat(keys.resolveCredentials().accessKeyId()).isEqualTo("id");
    }

    @Test
    void newKeysAreTakenUpAndAHalfWrittenFileIsPassedOver() throws IOException {
        CredentialsFile keys = open(CLEAN);

        write("[default]\naws_access_key_id = next\n");
        assertThat(keys.resolveCredentials().accessKeyId()).isEqualTo("id");
        write(CLEAN.replace("= id", "= next"));
        assertThat(keys.resolveCredentials().accessKeyId()).isEqualTo("next");
    }

    private CredentialsFile open(String text) throws IOException {
        return new CredentialsFile(write(text), Duration.ZERO);
    }

    private Path write(String text) throws IOException {
        return Files.writeString(folder.resolve("credentials"), text);
    }
}
