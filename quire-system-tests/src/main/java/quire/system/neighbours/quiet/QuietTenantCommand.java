package quire.system.neighbours.quiet;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quire.security.ClientLogin;
import quire.system.neighbours.quiet.QuietTenant.Measurement;
import quire.system.neighbours.wire.Dialler;

/** For {@code benchmarks/scale}. Exits with 0 if no operation failed. */
@Command(
        name = "quiet-tenant",
        mixinStandardHelpOptions = true,
        description =
                "Measures a quiet tenant on a secure local cluster. Prints each operation's median and p99, in ms.")
public final class QuietTenantCommand implements Callable<Integer> {
    @Option(names = "--tenant", required = true, description = "One that says full names, and has no topics yet.")
    String tenant = "";

    @Option(names = "--password", required = true)
    String password = "";

    @Option(names = "--authority", required = true, description = "The cluster's certificate authority, as PEM.")
    Path authority = Path.of("");

    @Option(names = "--ports", required = true, split = ",", description = "Every node's client port.")
    List<Integer> ports = new ArrayList<>();

    @Option(names = "--seconds", description = "How long it warms up, and how long it then measures.")
    int seconds = 10;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new QuietTenantCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, GeneralSecurityException {
        var dialler = new Dialler(new ClientLogin(tenant, password, authority), ports, Duration.ofSeconds(10));
        try (var quiet = new QuietTenant(dialler)) {
            quiet.measure(seconds);
            quiet.tidy();
            Measurement measured = quiet.measure(seconds);
            boolean hasFailed = false;
            for (Operation operation : Operation.values()) {
                Samples samples = measured.of(operation);
                System.out.printf(
                        Locale.ROOT, "%s %.2f %.2f%n", operation.heading, samples.percentile(50), samples.p99());
                samples.errors()
                        .forEach((why, count) -> System.err.println(operation.heading + ": " + count + " × " + why));
                hasFailed |= samples.unfinished() > 0 || !samples.errors().isEmpty();
            }
            return hasFailed ? 1 : 0;
        }
    }
}
