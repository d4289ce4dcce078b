package quire.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.proxy.ProxyHandler;
import io.netty.handler.proxy.Socks5ProxyHandler;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Base64;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.utils.ProxyConfigProvider;

/**
 * The way to an endpoint: straight there, or through the proxy that an AWS client would use. That is the one of {@code http.proxyHost}
 * or {@code HTTP_PROXY}, and otherwise the JDK's choice.
 *
 * @param user for the proxy, or empty
 */
record HttpRoute(URI endpoint, Proxy proxy, String user, String password) {
    private static final int HTTP_PORT = 80;
    private static final int HTTPS_PORT = 443;

    static HttpRoute to(URI endpoint) {
        var given = ProxyConfigProvider.fromSystemEnvironmentSettings(true, true, "http");
        String host = endpoint.getHost().toLowerCase(Locale.ROOT);
        if (given == null
                || given.host() == null
                || given.nonProxyHosts().stream().anyMatch(host::matches)) {
            return new HttpRoute(
                    endpoint, ProxySelector.getDefault().select(endpoint).getFirst(), "", "");
        }
        return new HttpRoute(
                endpoint,
                new Proxy(
                        Proxy.Type.HTTP,
                        InetSocketAddress.createUnresolved(given.host(), given.port() > 0 ? given.port() : HTTP_PORT)),
                given.userName().orElse(""),
                given.password().orElse(""));
    }

    boolean isEncrypted() {
        return endpoint.getScheme().equals("https");
    }

    /** Without the brackets of an IPv6 address. */
    String host() {
        return endpoint.getHost().replaceAll("[\\[\\]]", "");
    }

    int port() {
        return endpoint.getPort() >= 0 ? endpoint.getPort() : isEncrypted() ? HTTPS_PORT : HTTP_PORT;
    }

    /** Such a proxy is sent the requests themselves, and any other makes a tunnel. */
    private boolean isForwarded() {
        return proxy.type() == Proxy.Type.HTTP && !isEncrypted();
    }

    /** What a new connection is to connect to. It blocks to look a name up, but leaves the far end of a tunnel to the proxy. */
    InetSocketAddress remote() throws UnknownHostException {
        if (proxy.type() == Proxy.Type.DIRECT) {
            return resolve(host(), port());
        }
        return isForwarded() ? proxyAddress() : InetSocketAddress.createUnresolved(host(), port());
    }

    /** For a new connection. Blocks. */
    @Nullable
    ProxyHandler tunnel() throws UnknownHostException {
        if (proxy.type() == Proxy.Type.DIRECT || isForwarded()) {
            return null;
        }
        if (proxy.type() == Proxy.Type.SOCKS) {
            return new Socks5ProxyHandler(proxyAddress());
        }
        return user.isEmpty()
                ? new HttpProxyHandler(proxyAddress())
                : new HttpProxyHandler(proxyAddress(), user, password);
    }

    /** Adds what a proxy needs to forward the request. */
    void address(HttpRequest head) {
        if (isForwarded()) {
            head.setUri("http://" + head.headers().get(HttpHeaderNames.HOST) + head.uri());
            if (!user.isEmpty()) {
                String login = Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8));
                head.headers().set(HttpHeaderNames.PROXY_AUTHORIZATION, "Basic " + login);
            }
        }
    }

    private InetSocketAddress proxyAddress() throws UnknownHostException {
        var named = (InetSocketAddress) proxy.address();
        return resolve(named.getHostString(), named.getPort());
    }

    private static InetSocketAddress resolve(String host, int port) throws UnknownHostException {
        var address = new InetSocketAddress(host, port);
        if (address.isUnresolved()) {
            throw new UnknownHostException(host);
        }
        return address;
    }

    @Override
    public String toString() {
        return endpoint + " by " + proxy;
    }
}
