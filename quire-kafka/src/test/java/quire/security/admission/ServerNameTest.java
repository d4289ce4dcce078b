package quire.security.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

class ServerNameTest {
    @Test
    void aHelloGivesItsHostButNoAddress() throws Exception {
        assertThat(nameIn(helloTo("console.example.com"))).isEqualTo("console.example.com");
        assertThat(nameIn(helloTo("127.0.0.1"))).isEmpty();
    }

    @Test
    void aHelloThatIsCutShortOrDamagedAnywhereThrowsNothing() throws Exception {
        byte[] hello = helloTo("console.example.com");
        for (int at = 0; at < hello.length; at++) {
            assertThat(nameIn(Arrays.copyOf(hello, at))).isEmpty();
            byte[] damaged = hello.clone();
            damaged[at] = (byte) ~damaged[at];
            assertThat(nameIn(damaged)).hasSizeLessThan(254);
        }
    }

    private static String nameIn(byte[] hello) {
        return ServerName.in(Unpooled.wrappedBuffer(hello));
    }

    private static byte[] helloTo(String host) throws Exception {
        SSLEngine engine = SSLContext.getDefault().createSSLEngine(host, 443);
        engine.setUseClientMode(true);
        ByteBuffer out = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), out);
        return Arrays.copyOf(out.array(), out.position());
    }
}
