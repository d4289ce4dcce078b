package quire.node.config;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import quire.input.InputException;

/** Chooses where a node listens. That is never beyond loopback unless the operator has set {@code auth}. */
record ListenAddress(Function<String, Reach> resolver) {
    static final ListenAddress BY_DNS = new ListenAddress(ListenAddress::lookUp);

    private static final String EVERYWHERE = "0.0.0.0";

    /** IP addresses, and the names that mean loopback on every machine. */
    private static final Pattern SAME_ON_EVERY_MACHINE =
            Pattern.compile("(?i)[0-9.]+|.*:.*|(.+\\.)?localhost(\\.localdomain)?\\.?|ip6-(localhost|loopback)");

    enum Reach {
        LOOPBACK,
        NETWORK,
        /** An orchestrator may publish a node's name only after the node has started. */
        UNKNOWN
    }

    /** @param others the hosts of the other nodes in {@code --controllers} */
    String choose(String host, List<String> others, Settings settings) {
        boolean mayOpen = !settings.get(Settings.AUTH).isEmpty();
        String bind = settings.get(Settings.BIND);
        boolean isLoopback = isLoopback(host);
        require(mayOpen || isLoopback, host + " is not a loopback address");
        if (!bind.isEmpty()) {
            require(mayOpen || isLoopback(bind), "bind=" + bind + " is not a loopback address");
            return bind;
        }
        if (isLoopback && !isNameOfAMachineAmong(host, others)) {
            return host;
        }
        require(
                mayOpen,
                host
                        + " is a loopback address on this machine, but the other controllers must reach it over the network");
        return EVERYWHERE;
    }

    /** Debian and Ubuntu map a machine's own name to 127.0.1.1, while every other machine knows it by its real address. */
    private boolean isNameOfAMachineAmong(String host, List<String> others) {
        if (SAME_ON_EVERY_MACHINE.matcher(host).matches()) {
            return false;
        }
        List<Reach> reaches = others.stream().map(resolver).toList();
        return reaches.contains(Reach.NETWORK) || !reaches.contains(Reach.LOOPBACK);
    }

    boolean isLoopback(String host) {
        return resolver.apply(host) == Reach.LOOPBACK;
    }

    private static Reach lookUp(String host) {
        try {
            return InetAddress.getByName(host).isLoopbackAddress() ? Reach.LOOPBACK : Reach.NETWORK;
        } catch (UnknownHostException _) {
            return Reach.UNKNOWN;
        }
    }

    private static void require(boolean isAllowed, String exposure) {
        if (!isAllowed) {
            throw new InputException(exposure + ", and nothing authenticates clients or nodes;"
                    + " add --set auth=scram or, if the network is trusted, add --set auth=none");
        }
    }
}
