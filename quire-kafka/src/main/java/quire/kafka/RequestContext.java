package quire.kafka;

import java.net.InetSocketAddress;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;

/** Who asks, and in which version. */
public record RequestContext(RequestHeader header, InetSocketAddress client, KafkaPrincipal principal) {
    public short version() {
        return header.apiVersion();
    }
}
