package quire.kafka.compat;

import io.netty.util.NetUtil;

/** Other ways to write a host that still reach it: a name in other capitals, and an IPv4 address in its IPv6 form. */
final class HostSpellings {
    static final int MOST = 255;

    private static final int ZERO_GROUPS_IN_MAPPED_ADDRESS = 5;

    private HostSpellings() {}

    /** @param mayMap whether a client can reach an IPv4 address in its IPv6 form */
    static int countOf(String host, boolean mayMap) {
        if (NetUtil.isValidIpV4Address(host)) {
            return mayMap ? MOST : 0;
        }
        long letters =
                host.chars().filter(each -> inOtherCase((char) each) != each).count();
        return letters >= Integer.bitCount(MOST) ? MOST : (1 << letters) - 1;
    }

    /** @param number from 1 to the host's {@link #countOf count}. No two give the same spelling. */
    static String of(String host, int number) {
        var spelt = new StringBuilder();
        int bits = number;
        if (NetUtil.isValidIpV4Address(host)) {
            for (int group = 0; group < ZERO_GROUPS_IN_MAPPED_ADDRESS; group++, bits >>= 2) {
                spelt.repeat('0', 1 + (bits & 3)).append(':');
            }
            return spelt + "ffff:" + host;
        }
        for (int i = 0; i < host.length(); i++) {
            char own = host.charAt(i);
            spelt.append((bits & 1) == 0 ? own : inOtherCase(own));
            bits >>= inOtherCase(own) == own ? 0 : 1;
        }
        return spelt.toString();
    }

    private static char inOtherCase(char own) {
        return Character.isUpperCase(own) ? Character.toLowerCase(own) : Character.toUpperCase(own);
    }
}
