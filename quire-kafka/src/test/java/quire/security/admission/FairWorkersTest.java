package quire.security.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static quire.security.admission.Origin.Reputation.HAS_ONLY_FAILED;
import static quire.security.admission.Origin.Reputation.UNKNOWN;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.SingleThreadEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FairWorkersTest {
    private final FairWorkers workers = new FairWorkers("test", 1);
    private final List<String> done = new CopyOnWriteArrayList<>();
    private final List<CompletableFuture<?>> all = new ArrayList<>();

    private void submit(String name, Origin origin, boolean underWay) {
        all.add(workers.submit(origin, underWay, () -> done.add(name)));
    }

    @Test
    void aWorkersTaskNeverProlongsTheLoopsRunOfTasks() {
        EventLoopGroup group = GuardedPort.newLoop("accept");
        var loop = (SingleThreadEventLoop) group.next();
        var hasRunEnded = new AtomicBoolean();
        var sawTheEnd = new AtomicBoolean();
        var isRunning = new CompletableFuture<Boolean>();
        loop.execute(() -> {
            loop.executeAfterEventLoopIteration(() -> hasRunEnded.set(true));
            int pending = loop.pendingTasks();
            isRunning.complete(true);
            while (loop.pendingTasks() == pending) {
                Thread.onSpinWait();
            }
        });
        isRunning.join();

        var _ = FairWorkers.awaitNextRound(loop, () -> sawTheEnd.set(hasRunEnded.get()));

        group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        assertThat(sawTheEnd).isTrue();
    }

    @Test
    void aNewAddressDoesNotWaitForACrowdOfNewAddressesThatCameBeforeIt() {
        var go = new CompletableFuture<Boolean>();
        all.add(workers.submit(new Origin(UNKNOWN, 0), true, go::join));
        for (int i = 0; i < 500; i++) {
            submit("crowd", new Origin(UNKNOWN, 1000 + i), false);
        }
        submit("newcomer", new Origin(UNKNOWN, 1), false);

        go.complete(true);
        all.forEach(CompletableFuture::join);
        workers.close();

        assertThat(done).startsWith("newcomer");
    }

    @Test
    @ExpectedToFail(value = "Nothing tells it from the crowd before its login", withExceptions = AssertionError.class)
    void aNewAddressDoesNotWaitForACrowdOfNewAddressesAroundIt() {
        var go = new CompletableFuture<Boolean>();
        all.add(workers.submit(new Origin(UNKNOWN, 0), true, go::join));
        for (int i = 0; i < 1000; i++) {
            submit(i == 500 ? "newcomer" : "crowd", new Origin(UNKNOWN, 1000 + i), false);
        }

        go.complete(true);
        all.forEach(CompletableFuture::join);
        workers.close();

        assertThat(done.indexOf("newcomer")).isLessThan(100);
    }

    @Test
    void addressesThatHaveOnlyFailedGetFewTurnsButSomeWhileNewOnesWait() {
        var go = new CompletableFuture<Boolean>();
        all.add(workers.submit(new Origin(UNKNOWN, 0), true, go::join));
        for (int i = 0; i < 100; i++) {
            submit("failure", new Origin(HAS_ONLY_FAILED, 1000 + i), false);
            submit("newcomer", new Origin(UNKNOWN, 2000 + i), false);
        }

        go.complete(true);
        all.forEach(CompletableFuture::join);
        workers.close();

        assertThat(done.subList(0, 90)).filteredOn("failure"::equals).hasSize(10);
    }

    @Test
    void neitherManyTasksNorManyAddressesMakeOthersWaitLongAndCancelledWorkIsNotDone() {
        var go = new CompletableFuture<Boolean>();
        all.add(workers.submit(new Origin(Origin.Reputation.HAS_LOGGED_IN, 0), false, go::join));
        for (int i = 0; i < 500; i++) {
            submit("many addresses", new Origin(HAS_ONLY_FAILED, 1000 + i), false);
            submit("crowd", new Origin(UNKNOWN, 1), false);
        }
        workers.submit(new Origin(UNKNOWN, 3), false, () -> done.add("gone")).cancel(false);
        submit("newcomer", new Origin(UNKNOWN, 2), false);
        submit("crowd's password", new Origin(UNKNOWN, 1), true);

        go.complete(true);
        all.forEach(CompletableFuture::join);
        workers.close();

        assertThat(done.subList(0, 6)).contains("newcomer", "crowd's password");
        assertThat(done).hasSize(1002).doesNotContain("gone");
    }
}
