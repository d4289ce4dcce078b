package quire.feature.tiering.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import quire.feature.tiering.SimulatedBucket;
import quire.feature.tiering.SimulatedBucket.Fault;
import quire.feature.tiering.bucket.BucketTraffic.Request;
import quire.flow.AmpleBudget;
import quire.model.codec.MalformedException;
import quire.model.metadata.Restoration;
import quire.spi.BucketHost;
import quire.spi.BucketSettings;

class BucketServiceTest {
    private final Deque<Runnable> inTransit = new ArrayDeque<>();
    private final SimulatedBucket bucket = new SimulatedBucket(new SplittableRandom(1), inTransit::add);
    private long clusterId = 7;
    private final BucketService service = new BucketService(
            new BucketHost(
                    bucket,
                    new BucketSettings(1000, 1000, 1 << 20, 1 << 10, 1 << 20),
                    Runnable::run,
                    new SplittableRandom(2),
                    () -> 0,
                    () -> new byte[0]),
            () -> clusterId,
            () -> Restoration.NONE,
            () -> SimulatedBucket.ALONE,
            Runnable::run,
            AmpleBudget.create());

    private void run(int ticks) {
        for (int i = 0; i < ticks; i++) {
            service.tick();
            while (!inTransit.isEmpty()) {
                inTransit.remove().run();
            }
        }
    }

    @Test
    void aRefusedLoginIsNamedAndHoldsWritesBackUntilItWorks() {
        bucket.inject(Fault.DENIED, 1);
        run(1);
        assertThat(service.mayWrite()).isFalse();
        assertThat(service.warnings()).singleElement().asString().contains("DENIED");

        bucket.heal();
        run(30);
        assertThat(service.mayWrite()).isTrue();
        assertThat(service.warnings()).isEmpty();
    }

    @Test
    void aNodeThatHasNoClusterYetClaimsNothing() {
        clusterId = 0;
        run(30);
        assertThat(service.mayWrite()).isFalse();
        assertThat(bucket.objects()).isEmpty();
    }

    @Test
    void anotherClustersPrefixIsNamedAndNeverWrittenTo() {
        var _ = PrefixOwner.claim(bucket, 8);
        while (!inTransit.isEmpty()) {
            inTransit.remove().run();
        }
        run(50);
        assertThat(service.mayWrite()).isFalse();
        assertThat(service.trouble()).get().asString().contains("belongs to cluster 0000000000000008");
        assertThat(bucket.objects()).hasSize(1);
    }

    @Test
    void aPutIsRepeatedWithTheSameBytesAfterAShortOutage() {
        run(1);
        bucket.inject(Fault.UNAVAILABLE, 1);
        var put = service.bucket().put("key", List.of(ByteBuffer.wrap(new byte[] {1, 2})));
        run(1);
        assertThat(put).isNotDone();

        bucket.heal();
        run(10);
        assertThat(put).isCompleted();
        assertThat(bucket.objects().get("key")).containsExactly(1, 2);
    }

    @Test
    void aLongOutageFailsTheCallAfterAFewTries() {
        run(1);
        bucket.inject(Fault.UNAVAILABLE, 1);
        var deletion = service.bucket().delete(List.of("key"));
        run(30);
        assertThat(deletion).isCompletedExceptionally();
        assertThat(service.traffic().counts(Request.DELETE).failures()).isEqualTo(RetryingBucket.TRIES);
        assertThat(service.trouble()).isPresent();
    }

    @Test
    void aSecondGetAnswersForOneThatHangs() {
        run(1);
        bucket.objects().put("key", new byte[] {5});
        var get = service.bucket().get("key", 0, 1);
        inTransit.clear();
        run(RetryingBucket.SECOND_GET_TICKS);
        assertThat(get).isCompletedWithValue(ByteBuffer.wrap(new byte[] {5}));
    }

    @Test
    void bothAnswersToAGetGiveTheirBuffersBack() {
        run(1);
        bucket.objects().put("key", new byte[] {5});
        var get =
                service.checked(service.bucket(), from -> from.get("key", 0, 1).thenApply(ByteBuffer::get));
        Runnable slowAnswer = inTransit.remove();
        run(RetryingBucket.SECOND_GET_TICKS);
        assertThat(get).isCompletedWithValue((byte) 5);

        slowAnswer.run();

        assertThat(service.takenBufferBytes()).isZero();
    }

    @Test
    void aLatePutIsReportedButEndsOnlyOnceItsBytesAreNoLongerRead() {
        run(1);
        var put = service.bucket().put("key", List.of(ByteBuffer.wrap(new byte[] {1, 2})));
        Runnable slowAnswer = inTransit.remove();
        run(RetryingBucket.DEADLINE_TICKS + 10);
        assertThat(service.trouble()).get().asString().contains("didn't answer a PUT of key");
        assertThat(put).isNotDone();

        bucket.inject(Fault.UNAVAILABLE, 1);
        slowAnswer.run();
        assertThat(inTransit).as("further tries").isEmpty();
        service.tick();

        assertThat(put).isCompletedExceptionally();
    }

    @Test
    void aGetThatIsNeverAnsweredFailsAtItsDeadline() {
        var get = service.bucket().get("key", 0, 1);
        for (int i = 0; i < RetryingBucket.GET_DEADLINE_TICKS; i++) {
            assertThat(get).isNotDone();
            service.tick();
        }
        assertThatThrownBy(get::join).hasMessageContaining("didn't answer a GET of key within 20 s");
    }

    @Test
    void aReadThatFailsItsChecksIsDoneAgainAndCounted() {
        var reads = new AtomicInteger();
        var read = service.checked(() -> reads.incrementAndGet() == 1
                ? failedFuture(new MalformedException("fails its checksum"))
                : completedFuture("sound"));
        assertThat(read).isCompletedWithValue("sound");
        assertThat(service.traffic().damagedReads()).isEqualTo(1);
    }
}
