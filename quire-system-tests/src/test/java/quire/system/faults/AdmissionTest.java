package quire.system.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.http.HttpAuthenticator;
import quire.security.ClientLogin;
import quire.system.Await;
import quire.system.ClusterSecurity;
import quire.system.NodeProcess;
import quire.system.Processes;
import quire.system.TestCluster;
import quire.system.admission.Crowd;
import quire.system.admission.HttpRoutes;
import quire.system.admission.KafkaRoutes;
import quire.system.admission.QuietTenant;
import quire.system.admission.Route;
import quire.system.admission.SqsRoutes;
import quire.system.admission.Tenant;

/**
 * Every Kafka API, SQS action and URL that a tenant may use gets its largest inputs, from one tenant and from hundreds, while flushes
 * hang or replies lie unread. Rates are unlimited, so that memory alone holds them back. With {@code ADMISSION_ROUTES} set to a pattern,
 * each route that matches gets a crowd to itself, and what the first node counts as held is printed beside what it really holds.
 */
@Tag("cores:3")
class AdmissionTest {
    private static final int TENANTS = 600;
    private static final String HELD = "quire_client_held_bytes";
    private static final Duration CROWD_TIME = Duration.ofSeconds(4);

    /** Shorter than a client may leave a reply unread. */
    private static final Duration QUIET_PATIENCE = Duration.ofSeconds(20);

    private static final Duration PATIENCE = Duration.ofSeconds(120);

    private static final @Nullable String CHOSEN_ROUTES = System.getenv("ADMISSION_ROUTES");

    private record Scene(Testbed testbed, ClusterSecurity security, QuietTenant quiet) {}

    @ParameterizedTest
    @ValueSource(strings = {"256m", "1g"})
    void noInputEndsANodeOrStopsAQuietTenant(String heap, @TempDir Path home) throws Exception {
        assumeTrue(Equipment.available(false).contains(Equipment.FLUSH_HOOK), Equipment.FLUSH_HOOK.requirement);
        TestCluster cluster = TestCluster.ofNodes(3).javaOptions("-Xmx" + heap);
        try (var testbed = new Testbed(cluster, home, Set.of(Equipment.FLUSH_HOOK))) {
            var security = new ClusterSecurity(cluster);
            testbed.start();
            List<Tenant> crowd = signUp(cluster, security);
            var scene = new Scene(testbed, security, new QuietTenant(crowd.removeLast()));
            scene.quiet.prepare();
            Crowd.forEach(crowd, Tenant::prepare);
            Crowd.forEach(crowd.subList(0, TENANTS / 4), Tenant::sendLargeMessage);
            Tenant greedy = crowd.getFirst();
            Crowd.forEach(greedy.queuesToCreate(), Runnable::run);

            List<Route> routes = Stream.of(SqsRoutes.all(), HttpRoutes.all(), KafkaRoutes.all(greedy))
                    .flatMap(List::stream)
                    .toList();
            assertThat(routes.stream().map(Route::name))
                    .containsAll(SqsRoutes.servedTo(greedy))
                    .containsAll(HttpAuthenticator.FOR_TENANTS);

            for (List<Route> some : crowdsOf(routes)) {
                withstand(scene, List.of(greedy), some);
                withstand(scene, crowd, some);
            }
        }
    }

    private static List<Tenant> signUp(TestCluster cluster, ClusterSecurity security) throws Exception {
        security.quire("tenant", "quota", "*", "bytes-in=unlimited", "bytes-out=unlimited", "requests=unlimited")
                .checked();
        List<Integer> ports = cluster.nodes().stream().map(NodeProcess::port).toList();
        List<Tenant> tenants = new ArrayList<>();
        for (ClientLogin login : security.createTenants(
                IntStream.rangeClosed(0, TENANTS).mapToObj(i -> "tenant" + i).toList())) {
            tenants.add(new Tenant(login, ports, security.trust));
        }
        return tenants;
    }

    private static List<List<Route>> crowdsOf(List<Route> routes) {
        if (CHOSEN_ROUTES instanceof String pattern) {
            return routes.stream()
                    .filter(route -> route.toString().matches(pattern))
                    .map(List::of)
                    .toList();
        }
        Stream<List<Route>> mixed = Stream.of(true, false)
                .map(needsFlushes -> routes.stream()
                        .filter(route -> route.needsFlushes() == needsFlushes && !route.isHeavy())
                        .toList());
        // Replies come first, while the queues hold only the large messages.
        Stream<Route> heavy =
                routes.stream().filter(Route::isHeavy).sorted(Comparator.comparing(route -> !route.needsFlushes()));
        return Stream.concat(heavy.map(List::of), mixed).toList();
    }

    private static void withstand(Scene scene, List<Tenant> tenants, List<Route> routes) throws IOException {
        String what = (routes.size() == 1 ? routes.getFirst() : routes.size() + " routes") + ", from " + tenants.size();
        List<NodeProcess> nodes = scene.testbed.cluster.nodes();
        boolean flushesHang = !routes.getFirst().needsFlushes();
        try (var crowd = new Crowd()) {
            crowd.open(TENANTS, tenants, routes);
            Memory before = CHOSEN_ROUTES == null ? null : Memory.of(nodes.getFirst(), scene);
            for (NodeProcess node : flushesHang ? nodes : List.<NodeProcess>of()) {
                scene.testbed.flushHook().delay(node, PATIENCE);
            }
            crowd.send();
            var released = CompletableFuture.runAsync(
                    () -> releaseFlushes(scene),
                    CompletableFuture.delayedExecutor(CROWD_TIME.toMillis(), TimeUnit.MILLISECONDS));
            if (before != null) {
                Await.sleep(CROWD_TIME.dividedBy(2));
                System.out.println(
                        what + ": " + Memory.of(nodes.getFirst(), scene).beyond(before));
            }
            Duration longest = serveThroughout(flushesHang ? scene.quiet::looksUp : scene.quiet::writesAndReads, nodes);
            released.join();
            System.out.printf("%s: the quiet tenant waited up to %d ms%n", what, longest.toMillis());
            assertThat(longest).as("the quiet tenant's wait beside %s", what).isLessThan(QUIET_PATIENCE);
        } finally {
            for (NodeProcess node : nodes) {
                assertThat(node.isRunning()).as("%s runs after %s", node, what).isTrue();
                assertThat(node.log()).as("the log after %s", what).doesNotContain("OutOf");
            }
        }
        Await.until(
                "nothing is held after " + what,
                PATIENCE,
                () -> nodes.stream().allMatch(node -> metric(HELD, node, scene) == 0));
        Await.until("writes resume after " + what, PATIENCE, scene.quiet::writesAndReads);
    }

    private static void releaseFlushes(Scene scene) {
        try {
            for (NodeProcess node : scene.testbed.cluster.nodes()) {
                scene.testbed.flushHook().restore(node);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Duration serveThroughout(Callable<Boolean> work, List<NodeProcess> nodes) {
        long longestNanos = 0;
        for (long endNanos = System.nanoTime() + CROWD_TIME.toNanos(); System.nanoTime() - endNanos < 0; ) {
            long beganNanos = System.nanoTime();
            Await.until(
                    "the quiet tenant is served",
                    PATIENCE,
                    () -> !nodes.stream().allMatch(NodeProcess::isRunning) || work.call());
            longestNanos = Math.max(longestNanos, System.nanoTime() - beganNanos);
            Await.sleep(Duration.ofMillis(200));
        }
        return Duration.ofNanos(longestNanos);
    }

    /** The sum of the series that begin so. */
    private static long metric(String series, NodeProcess node, Scene scene) {
        try {
            return (long) HttpRoutes.ask(scene.security.operator, node.port(), scene.security.trust, "GET /metrics")
                    .lines()
                    .filter(line -> line.startsWith(series))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Direct memory is pooled, so only its growth beyond its earlier peak shows. */
    private record Memory(long heldKib, long liveHeapKib, long directKib) {
        static Memory of(NodeProcess node, Scene scene) {
            long held = metric(HELD, node, scene);
            String jcmd =
                    Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
            String histogram = Processes.run(jcmd, "" + node.pid(), "GC.class_histogram")
                    .checked()
                    .strip();
            long live = Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
            return new Memory(
                    held >> 10, live >> 10, metric("jvm_buffer_memory_used_bytes{id=\"direct\"", node, scene) >> 10);
        }

        Memory beyond(Memory before) {
            return new Memory(heldKib - before.heldKib, liveHeapKib - before.liveHeapKib, directKib - before.directKib);
        }
    }
}
