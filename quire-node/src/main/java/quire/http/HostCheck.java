package quire.http;

import io.netty.util.NetUtil;
import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.security.Tls;

/**
 * Refuses requests that call this node by a name that isn't its own. Otherwise a web page could point its own name at
 * this node's address, and a browser inside the network would let it read the answers and give orders.
 */
final class HostCheck {
    private final Set<String> names;
    private final @Nullable Tls tls;

    HostCheck(Collection<String> names, @Nullable Tls tls) {
        this.names = Stream.concat(names.stream(), Stream.of("localhost"))
                .map(HostCheck::plain)
                .collect(Collectors.toSet());
        this.tls = tls;
    }

    /** @param header empty if there was none, which no browser does */
    void require(String header) {
        String host = plain(header.replaceFirst(":\\d*$", ""));
        if (!header.isEmpty()
                && NetUtil.createByteArrayFromIpAddressString(host) == null
                && !names.contains(host)
                && (tls == null || !tls.folder().names(host))) {
            throw new ApiException(
                    ApiException.FORBIDDEN,
                    "the Host header is not a name of this node; use its --host or an address, or add the name to the"
                            + " setting http.hosts");
        }
    }

    private static String plain(String name) {
        return name.strip().toLowerCase(Locale.ROOT).replaceFirst("\\.$", "");
    }
}
