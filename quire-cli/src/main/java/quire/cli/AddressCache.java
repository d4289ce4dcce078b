package quire.cli;

import java.security.Security;

/** A node that restarts may come back with a new address. By default a JVM remembers the old one for 30 s, and a failed look-up for 10 s. */
final class AddressCache {
    private AddressCache() {}

    /** Must come before the first look-up. A period that the operator has changed stays. */
    static void shorten() {
        shorten("networkaddress.cache.ttl", "sun.net.inetaddr.ttl", "");
        shorten("networkaddress.cache.negative.ttl", "sun.net.inetaddr.negative.ttl", "10");
    }

    private static void shorten(String property, String flag, String asShipped) {
        if (!(Security.getProperty(property) instanceof String seconds) || seconds.equals(asShipped)) {
            Security.setProperty(property, System.getProperty(flag, "1"));
        }
    }
}
