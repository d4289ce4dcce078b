package quire.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DecoySaltTest {
    @Test
    @ExpectedToFail("a tenant's client may choose any salt and count, and SCRAM shows both to strangers")
    void someUnknownLoginLooksLikeOneWithASaltOfItsClientsChoice() {
        Credential real = Credential.of(Scram.SHA_256, 5001, new byte[40], new byte[32]);

        assertThat(IntStream.range(0, 1000)
                        .mapToObj(n -> Verifier.decoy(new byte[32], "acme." + n)
                                .find(Scram.SHA_256)
                                .orElseThrow()))
                .anyMatch(
                        decoy -> decoy.iterations() == real.iterations() && decoy.salt().length == real.salt().length);
    }
}
