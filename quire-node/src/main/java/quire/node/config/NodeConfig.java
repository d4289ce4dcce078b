package quire.node.config;

import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quire.input.HostPort;
import quire.input.InputException;
import quire.kafka.FrontDoor;
import quire.model.metadata.Address;
import quire.security.TlsLibrary;

/**
 * All that a node is told when it starts. Making one that can't work throws {@link InputException}.
 *
 * @param address what it advertises
 * @param controllers the founders of a new cluster, and afterwards the nodes to ask who the controllers are
 * @param bindHost where all four ports listen. If empty, it is chosen here, once, since look-ups can differ from one to the next.
 */
public record NodeConfig(
        int id,
        Path data,
        Address address,
        SortedMap<Integer, Address> controllers,
        Settings settings,
        String bindHost) {
    private static final Pattern CONTROLLER = Pattern.compile("(\\d{1,9})@(.+)");

    public NodeConfig {
        address = new Address(HostPort.parseHost("--host", address.host()), address.port());
        controllers = Collections.unmodifiableSortedMap(new TreeMap<>(controllers));
        require(id >= 0, "--id must not be negative");
        // Ratis takes it for a list of directories, and would write outside this one.
        require(
                !controllers.containsKey(id)
                        || !data.toAbsolutePath().toString().contains(","),
                "a controller's --data must not have a comma in its path: " + data.toAbsolutePath());
        requirePorts("--port", address);
        controllers.values().forEach(controller -> requirePorts("a port in --controllers", controller));
        require(
                controllers.size() == 3 || controllers.size() == 5,
                "--controllers must list 3 or 5 nodes, not " + controllers.size());
        require(Set.copyOf(controllers.values()).size() == controllers.size(), "--controllers lists an address twice");
        Address listed = controllers.getOrDefault(id, address);
        require(
                listed.port() == address.port(),
                "--controllers has node " + id + " on port " + listed.port() + ", but --port is " + address.port());
        if (bindHost.isEmpty()) {
            List<String> others = controllers.entrySet().stream()
                    .filter(controller -> controller.getKey() != id)
                    .map(controller -> controller.getValue().host())
                    .toList();
            bindHost = ListenAddress.BY_DNS.choose(address.host(), others, settings);
        }
        require(
                settings.get(Settings.AUTH).equals("scram")
                        != settings.get(Settings.SECURITY_DIR).isEmpty(),
                "auth=scram and security.dir must be set together");
        frontDoor(id, settings);
        requireWholeBucket(settings);
    }

    public NodeConfig(int id, Path data, Address address, SortedMap<Integer, Address> controllers, Settings settings) {
        this(id, data, address, controllers, settings, "");
    }

    /** Reads {@code ID@HOST:PORT,...}. */
    public static SortedMap<Integer, Address> parseControllers(String list) {
        var controllers = new TreeMap<Integer, Address>();
        for (String item : HostPort.items(list)) {
            Matcher parts = CONTROLLER.matcher(item);
            Address address = (parts.matches() ? HostPort.tryParse(parts.group(2)) : Optional.<HostPort>empty())
                    .map(NodeConfig::addressOf)
                    .orElseThrow(() -> new InputException("--controllers takes ID@HOST:PORT, not '" + item + "'"));
            int id = Integer.parseInt(parts.group(1));
            require(controllers.put(id, address) == null, "--controllers lists node " + id + " twice");
        }
        return controllers;
    }

    public FrontDoor frontDoor() {
        return frontDoor(id, settings);
    }

    private static FrontDoor frontDoor(int id, Settings settings) {
        Set<InetAddress> proxies = HostPort.items(settings.get(Settings.FRONT_DOOR_PROXIES)).stream()
                .map(InetAddress::ofLiteral)
                .collect(Collectors.toSet());
        String door = settings.get(Settings.FRONT_DOOR);
        if (door.isEmpty()) {
            return new FrontDoor(null, proxies);
        }
        Address base = addressOf(HostPort.parse("front.door", door));
        require(
                id <= HostPort.HIGHEST_PORT - base.port(),
                "front.door's port plus --id must not exceed " + HostPort.HIGHEST_PORT);
        require(!proxies.isEmpty(), "front.door needs front.door.proxies, or all clients would seem to be one");
        return new FrontDoor(base, proxies);
    }

    public TlsLibrary tlsLibrary() {
        return TlsLibrary.valueOf(settings.get(Settings.SECURITY_TLS).toUpperCase(Locale.ROOT));
    }

    private static void requireWholeBucket(Settings settings) {
        var needed = List.of(Settings.BUCKET_NAME, Settings.BUCKET_ENDPOINT, Settings.BUCKET_CREDENTIALS);
        Stream.concat(needed.stream(), Stream.of(Settings.BUCKET_PREFIX, Settings.BUCKET_KEY))
                .filter(setting -> !settings.get(setting).isEmpty())
                .findFirst()
                .ifPresent(given -> needed.forEach(
                        setting -> require(!settings.get(setting).isEmpty(), given.key() + " needs " + setting.key())));
        require(
                settings.get(Settings.BUCKET_NAME).isEmpty()
                        || !settings.get(Settings.AUTH).equals("scram")
                        || !settings.get(Settings.BUCKET_KEY).isEmpty(),
                "with auth=scram, bucket.name needs bucket.key, since the catalog's backups hold the logins");
    }

    private static Address addressOf(HostPort written) {
        return new Address(written.host(), written.port());
    }

    public boolean isOpenToTheNetwork() {
        return securityFolder().isEmpty() && !ListenAddress.BY_DNS.isLoopback(bindHost);
    }

    /** What callers of the HTTP port may call this node. */
    public List<String> httpNames() {
        return Stream.concat(
                        Stream.of(
                                address.host(),
                                controllers.getOrDefault(id, address).host()),
                        HostPort.items(settings.get(Settings.HTTP_HOSTS)).stream())
                .toList();
    }

    public Optional<Path> securityFolder() {
        return Optional.of(settings.get(Settings.SECURITY_DIR))
                .filter(folder -> !folder.isEmpty())
                .map(Path::of);
    }

    public Path voterFolder() {
        return data.resolve("controller");
    }

    private static void requirePorts(String what, Address address) {
        require(
                address.port() > 0 && address.port() <= HostPort.HIGHEST_PORT - 3,
                what + " must be from 1 to " + (HostPort.HIGHEST_PORT - 3) + ", since a node owns the next three too");
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new InputException(otherwise);
        }
    }
}
