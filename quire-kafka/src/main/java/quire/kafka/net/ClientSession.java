package quire.kafka.net;

import io.netty.channel.socket.SocketChannel;
import quire.kafka.Caller;
import quire.kafka.quota.ConnectionAllowance;

/** What the port knows of whoever is on one connection. For the connection's loop only. */
public interface ClientSession {
    Caller caller();

    /** What it may ask just now. */
    ApiRoutes routes();

    ConnectionAllowance allowance();

    /** After version 0 of SaslHandshake, the login's messages come and go with a length, but no header or other fields. */
    default boolean sendsBareSasl() {
        return false;
    }

    /** Asked before each request, so it must be quick. */
    default boolean isRevoked() {
        return false;
    }

    /** Called before each request starts. Throws to close the connection instead. */
    default void beforeRequest() {}

    /** Asked about once a second. */
    default boolean mustLeave(boolean hasAnsweredAll) {
        return false;
    }

    default void left() {}

    /** Meets each new connection. */
    interface Reception {
        ClientSession receive(SocketChannel channel);
    }

    /** While authentication is off. */
    record Trusted(ApiRoutes routes, ConnectionAllowance allowance) implements ClientSession {
        @Override
        public Caller caller() {
            return Caller.ANYONE;
        }
    }
}
