package quire.system.neighbours.attack;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import quire.security.ClientLogin;
import quire.system.Processes;
import quire.system.neighbours.wire.Dialler;

/**
 * One attack, in a JVM of its own so that its threads and collections aren't taken for the nodes' delays. The two sides
 * talk in lines: the password, "ready", "start", "report", and the tally.
 */
public final class AttackProcess implements AutoCloseable {
    /** Requests, or a stranger's connections. */
    public static final String SENT = "sent";

    private static final String READY = "ready";
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final Process process;
    private final BufferedReader answers;

    /** Returns once the attacker has what it needs, such as a topic. */
    public AttackProcess(Attack attack, ClientLogin login, List<Integer> ports, Path log) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                // It has only the cores that the nodes leave, as if it ran on a machine of its own.
                "nice",
                "-n19",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx2g",
                "-XX:ActiveProcessorCount=4",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                AttackProcess.class.getName(),
                attack.name(),
                login.name(),
                String.valueOf(login.authorities())));
        ports.forEach(port -> command.add(port.toString()));
        process = Processes.start(new ProcessBuilder(command).redirectError(log.toFile()));
        answers = process.inputReader(UTF_8);
        say(login.password());
        if (!READY.equals(answers.readLine())) {
            close();
            throw new IOException("the attacker could not prepare; see " + log);
        }
    }

    public void start() throws IOException {
        say("start");
    }

    /** How much it has sent, and how often it has met each outcome. */
    public Map<String, Long> tally() throws IOException {
        say("report");
        Map<String, Long> tally = new TreeMap<>();
        for (String line = answers.readLine(); line != null; line = answers.readLine()) {
            int equals = line.indexOf('=');
            tally.put(line.substring(0, equals), Long.valueOf(line.substring(equals + 1)));
        }
        return tally;
    }

    private void say(String line) throws IOException {
        process.getOutputStream().write((line + "\n").getBytes(UTF_8));
        process.getOutputStream().flush();
    }

    @Override
    public void close() {
        Processes.awaitExit(process.destroyForcibly(), PATIENCE, "the attacker");
    }

    public static void main(String[] args) throws Exception {
        var orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        var login = new ClientLogin(args[1], orders.readLine(), Path.of(args[2]));
        var attacker = new Attacker(new Dialler(
                login, Arrays.stream(args).skip(3).map(Integer::valueOf).toList(), PATIENCE));
        Attack.valueOf(args[0]).prepare(attacker);
        System.out.println(READY);
        orders.readLine();
        attacker.start();
        orders.readLine();
        attacker.tally().forEach((outcome, count) -> System.out.println(outcome + "=" + count));
        Runtime.getRuntime().halt(0);
    }
}
