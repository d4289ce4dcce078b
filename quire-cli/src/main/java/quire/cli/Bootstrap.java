package quire.cli;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quire.model.Address;

/** Says which cluster a command is for. */
final class Bootstrap {
    private static final Pattern ADDRESS = Pattern.compile("(.+):(\\d{1,5})");

    @Option(
            names = {"-b", "--bootstrap"},
            paramLabel = "HOST:PORT,...",
            defaultValue = "${env:QUIRE_BOOTSTRAP}",
            description = "Client ports of any nodes. Default: $QUIRE_BOOTSTRAP, else the cluster in ./.quire, else"
                    + " 127.0.0.1:9092.")
    @Nullable
    String given;

    static Bootstrap of(String addresses) {
        var bootstrap = new Bootstrap();
        bootstrap.given = addresses;
        return bootstrap;
    }

    List<Address> addresses() {
        String list = Optional.ofNullable(given)
                .or(() -> LocalLayout.read(Path.of(LocalLayout.DEFAULT_DIR)).map(LocalLayout::bootstrap))
                .orElse("127.0.0.1:9092");
        return Arrays.stream(list.split(",")).map(Bootstrap::parse).toList();
    }

    static Address parse(String text) {
        Matcher parts = ADDRESS.matcher(text.strip());
        if (!parts.matches() || Integer.parseInt(parts.group(2)) > LocalLayout.HIGHEST_PORT) {
            throw new CommandFailure(CommandFailure.MISUSED, "--bootstrap takes HOST:PORT, not '" + text + "'");
        }
        return new Address(parts.group(1), Integer.parseInt(parts.group(2)));
    }

    CommandFailure unreachable() {
        return new CommandFailure(
                CommandFailure.UNREACHABLE,
                "no node answers at " + this + "; check --bootstrap, or start a cluster with `quire cluster up`");
    }

    @Override
    public String toString() {
        return addresses().stream().map(Address::toString).collect(Collectors.joining(","));
    }
}
