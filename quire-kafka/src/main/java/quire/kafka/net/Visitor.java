package quire.kafka.net;

import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;
import quire.kafka.Caller;
import quire.kafka.quota.ConnectionAllowance;

/** What the port knows of whoever is on one connection. For the connection's loop only. */
public interface Visitor {
    Caller caller();

    /** What it may ask just now. */
    Routes routes();

    ConnectionAllowance allowance();

    /** After version 0 of SaslHandshake, the login's messages come and go with a length, but no header or other fields. */
    default boolean sendsBareSasl() {
        return false;
    }

    /** Asked before each request, so it must be quick. */
    default boolean isRevoked() {
        return false;
    }

    /** Asked about once a second. */
    default boolean mustLeave() {
        return false;
    }

    default void left() {}

    /** Meets each new connection. */
    interface Reception {
        /** Null turns it away. May put handlers ahead of the connection's own. */
        @Nullable
        Visitor receive(Channel channel);
    }

    /** While authentication is off. */
    record Trusted(Routes routes, ConnectionAllowance allowance) implements Visitor {
        @Override
        public Caller caller() {
            return Caller.ANYONE;
        }
    }
}
