package quire.system.neighbours.attack;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.Errors;
import quire.system.Await;
import quire.system.neighbours.wire.Dialler;
import quire.system.neighbours.wire.Frame;
import quire.system.neighbours.wire.RoutingClient;
import quire.system.neighbours.wire.TenantConnection;

/** What an attack is made with: a tenant's connections, loops that wait for the signal to start, and a tally of it all. */
final class Attacker {
    static final String SERVED = "served";

    private static final Duration AFTER_FAILURE = Duration.ofMillis(10);

    final Dialler dialler;
    final RoutingClient client;
    final String topic;

    private final List<Runnable> starts = new ArrayList<>();
    private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();
    private final List<Map.Entry<String, LongSupplier>> gauges = new ArrayList<>();

    interface Step {
        void take(TenantConnection connection) throws IOException;
    }

    interface Attempt {
        void make() throws IOException;
    }

    Attacker(Dialler dialler) {
        this.dialler = dialler;
        client = new RoutingClient(dialler);
        topic = name("t");
    }

    /** Within the tenant's own prefix. */
    String name(String suffix) {
        return dialler.login().name() + "." + suffix;
    }

    void createTopic(int partitions) throws IOException {
        client.createTopic(topic, partitions, -1);
    }

    void atStart(Runnable start) {
        starts.add(start);
    }

    /** Makes the attempt again and again, on a thread of its own. */
    void loop(Attempt attempt) {
        atStart(() -> Thread.startVirtualThread(() -> {
            while (true) {
                try {
                    attempt.make();
                } catch (IOException _) {
                    count("cut off");
                    Await.sleep(AFTER_FAILURE);
                }
            }
        }));
    }

    /** Takes the step again and again on one connection, and on a new one whenever that is closed. */
    void repeat(int port, Step step) {
        loop(() -> {
            try (TenantConnection connection = dialler.open(port)) {
                while (true) {
                    step.take(connection);
                }
            }
        });
    }

    void repeatOnEachNode(int connections, Step step) {
        for (int i = 0; i < connections * dialler.ports().size(); i++) {
            repeat(dialler.port(i), step);
        }
    }

    void send(TenantConnection connection, byte[] bytes) throws IOException {
        count(AttackProcess.SENT);
        connection.send(bytes);
    }

    void ask(TenantConnection connection, Frame frame) throws IOException {
        ask(connection, List.of(frame));
    }

    /** Sends them all before it reads a reply. One reply counts toward each outcome that it holds. */
    void ask(TenantConnection connection, List<Frame> frames) throws IOException {
        for (Frame frame : frames) {
            send(connection, frame.bytes());
        }
        for (Frame frame : frames) {
            connection
                    .receive(frame)
                    .errorCounts()
                    .keySet()
                    .forEach(error -> count(error == Errors.NONE ? SERVED : error.name()));
        }
    }

    void count(String outcome) {
        counts.computeIfAbsent(outcome, _ -> new LongAdder()).increment();
    }

    /** For what keeps its own count. */
    void count(String outcome, LongSupplier total) {
        gauges.add(Map.entry(outcome, total));
    }

    void start() {
        starts.forEach(Runnable::run);
    }

    Map<String, Long> tally() {
        Map<String, Long> tally = new TreeMap<>();
        counts.forEach((outcome, count) -> tally.put(outcome, count.sum()));
        gauges.forEach(gauge -> tally.merge(gauge.getKey(), gauge.getValue().getAsLong(), Long::sum));
        return tally;
    }
}
