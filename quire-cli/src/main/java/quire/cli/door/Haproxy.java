package quire.cli.door;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import quire.cli.support.CommandFailure;

/** A running HAProxy: a master process, its present worker, and former workers that still hold clients. */
public final class Haproxy implements AutoCloseable {
    private static final int PATIENCE_SECONDS = 10;
    private static final int COMMANDS_AT_ONCE = 100;
    private static final Pattern WORKER = Pattern.compile("(?m)^(\\d+) +worker ");
    private static final Pattern STOPPED = Pattern.compile("(?m)^\\d+ (\\S+) \\d+ " + HaproxyConfig.OWN + " \\S+ 0 ");
    private static final Pattern SESSION = Pattern.compile("(?m)^(0x\\p{XDigit}+): .* be=(node\\d+) srv=(\\w+)");

    private final Path config;
    private final Path socket;
    private final Process master;

    /** Fails, saying how to install it, if it isn't there. */
    public static Path program() {
        return Stream.of((System.getenv().getOrDefault("PATH", "") + ":/usr/sbin:/usr/local/sbin").split(":"))
                .filter(folder -> !folder.isEmpty())
                .map(folder -> Path.of(folder, "haproxy"))
                .filter(Files::isExecutable)
                .findFirst()
                .orElseThrow(() -> new CommandFailure("a front door needs HAProxy 2.6 or later; install it with"
                        + " `apt install haproxy`, `dnf install haproxy` or `brew install haproxy`"));
    }

    /** Ends the one that a killed door has left. It would share the ports, and follow no change. The id may be another process's by now. */
    static void endLeftOver(long pid, Path config) {
        ProcessHandle.of(pid)
                .filter(process -> process.info()
                        .commandLine()
                        .filter(line -> line.contains(" -W -db -S ") && line.contains(" -f " + config))
                        .isPresent())
                .ifPresent(ProcessHandle::destroy);
    }

    Haproxy(Path config, String text) throws IOException {
        this.config = config;
        write(text);
        // Not beside the configuration, since a socket's path may have only about a hundred characters.
        socket = Files.createTempDirectory("quire-door").resolve("master");
        master = new ProcessBuilder(program().toString(), "-W", "-db", "-S", socket.toString(), "-f", config.toString())
                .inheritIO()
                .start();
    }

    Process master() {
        return master;
    }

    /** New connections go to a new worker. The former one keeps its own, but checks no node any more. */
    void reload(String text) throws IOException {
        write(text);
        var _ = ask("reload");
    }

    private void write(String text) throws IOException {
        Files.writeString(config, "global\n  description " + digestOf(text) + "\n\n" + text);
    }

    private static String digestOf(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
    }

    /** Whether the present worker has that configuration. The master doesn't say whether a reload has worked. */
    boolean runs(String text) throws IOException {
        return askWorker("show info", "Uptime").contains(digestOf(text));
    }

    /** The names of the present worker's sections. */
    Set<String> servedNodes() throws IOException {
        return askWorker("show backend", "# name").lines().collect(Collectors.toSet());
    }

    private String askWorker(String command, String expected) throws IOException {
        String answer = ask("@1 " + command);
        if (!answer.contains(expected)) {
            throw new IOException("HAProxy has no worker yet");
        }
        return answer;
    }

    /** The nodes that the present worker has taken out, by their sections' names. */
    Set<String> downNodes() throws IOException {
        return STOPPED.matcher(askWorker("show servers state", "srv_op_state"))
                .results()
                .map(found -> found.group(1))
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** Resets the node's clients. Its checks bring it back. */
    void takeOut(int node) throws IOException {
        var _ = ask("@1 set server %s/%s health down".formatted(HaproxyConfig.nameOf(node), HaproxyConfig.OWN));
    }

    /** Their process ids. */
    List<String> formerWorkers() throws IOException {
        String listing = ask("show proc");
        int former = listing.indexOf("# old workers");
        return former < 0
                ? List.of()
                : WORKER.matcher(listing.substring(former))
                        .results()
                        .map(found -> found.group(1))
                        .toList();
    }

    /** @param which is given a connection's section and server */
    void resetConnections(String worker, BiPredicate<String, String> which) throws IOException {
        var commands = new ArrayList<String>();
        SESSION.matcher(ask("@!" + worker + " show sess"))
                .results()
                .filter(found -> which.test(found.group(2), found.group(3)))
                .forEach(found -> commands.add("@!" + worker + " shutdown session " + found.group(1)));
        for (List<String> some : commands.stream()
                .gather(Gatherers.windowFixed(COMMANDS_AT_ONCE))
                .toList()) {
            var _ = ask(String.join("; ", some));
        }
    }

    private String ask(String command) throws IOException {
        try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
            channel.write(ByteBuffer.wrap((command + "\n").getBytes(US_ASCII)));
            channel.shutdownOutput();
            var answer = new FutureTask<>(Channels.newInputStream(channel)::readAllBytes);
            Thread.startVirtualThread(answer);
            return new String(answer.get(PATIENCE_SECONDS, TimeUnit.SECONDS), US_ASCII);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException(e);
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("HAProxy's master didn't answer", e);
        }
    }

    @Override
    public void close() {
        master.destroy();
        var _ = socket.toFile().delete();
        var _ = socket.toFile().getParentFile().delete();
    }
}
