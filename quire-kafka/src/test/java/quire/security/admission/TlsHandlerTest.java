package quire.security.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

class TlsHandlerTest {
    @Test
    void aStrangerWhoseHandshakeIsWaitingForItsThreadIsNoLongerReadOnceItHasSentPlenty() throws Exception {
        SSLEngine client = SSLContext.getDefault().createSSLEngine();
        client.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(client.getSession().getPacketBufferSize());
        client.wrap(ByteBuffer.allocate(0), hello);
        SSLEngine server = SSLContext.getDefault().createSSLEngine();
        server.setUseClientMode(false);
        List<Runnable> neverRun = new ArrayList<>();
        var channel = new EmbeddedChannel(new TlsHandler(server, neverRun::add, PortKind.CLIENTS, () -> false));

        channel.writeInbound(Unpooled.wrappedBuffer(hello.flip()));
        assertThat(neverRun).hasSize(1);
        assertThat(channel.config().isAutoRead()).isTrue();

        channel.writeInbound(Unpooled.wrappedBuffer(new byte[40_000]));
        assertThat(channel.config().isAutoRead()).isFalse();
        channel.close();
    }
}
