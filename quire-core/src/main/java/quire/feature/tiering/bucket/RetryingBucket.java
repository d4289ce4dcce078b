package quire.feature.tiering.bucket;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import quire.flow.BackgroundBudget;
import quire.flow.Work;
import quire.model.Ticks;
import quire.model.WatchedFuture;
import quire.model.metadata.Restoration;
import quire.spi.Bucket;
import quire.spi.BucketException;
import quire.spi.BucketException.Reason;
import quire.spi.Buffers;

/**
 * Gives each call a deadline, and a few tries with random pauses between them. A GET that is slow to answer gets a second beside
 * it, and the first answer wins. A PUT that is late is reported at once, but fails only when its try has stopped reading the bytes,
 * which the deadline of the bucket beneath sees to. Any thread may call it.
 */
final class RetryingBucket implements Bucket {
    static final int TRIES = 4;
    static final int GET_DEADLINE_TICKS = Ticks.ofMillis(20_000);
    static final int SECOND_GET_TICKS = Ticks.ofMillis(2000);

    /** A larger GET has that long for each so many bytes. */
    private static final int BYTES_PER_SECOND_GET = 8 << 20;

    static final int DEADLINE_TICKS = Ticks.ofMillis(70_000);

    /** What a small PUT is charged. Fewer of them still carry all the bytes, since objects grow while they wait. */
    private static final int LEAST_PUT_BYTES = 4 << 20;

    private static final int NEVER = Integer.MAX_VALUE;

    private final Bucket bucket;
    private final RandomGenerator random;
    private final BucketTraffic traffic;
    private final Supplier<Restoration> restoration;
    private final Set<Call<?>> open;
    private final BackgroundBudget budget;

    RetryingBucket(
            Bucket bucket,
            RandomGenerator random,
            BucketTraffic traffic,
            Supplier<Restoration> restoration,
            BackgroundBudget budget) {
        this(bucket, random, traffic, restoration, Collections.synchronizedSet(new LinkedHashSet<>()), budget);
    }

    private RetryingBucket(
            Bucket bucket,
            RandomGenerator random,
            BucketTraffic traffic,
            Supplier<Restoration> restoration,
            Set<Call<?>> open,
            BackgroundBudget budget) {
        this.budget = budget;
        this.restoration = restoration;
        this.open = open;
        this.bucket = bucket;
        this.random = random;
        this.traffic = traffic;
    }

    @Override
    public CompletableFuture<Void> put(String key, List<ByteBuffer> parts) {
        return put(key, parts, copies -> bucket.put(key, copies));
    }

    @Override
    public CompletableFuture<Void> put(String key, List<ByteBuffer> parts, int checksum) {
        return put(key, parts, copies -> bucket.put(key, copies, checksum));
    }

    private CompletableFuture<Void> put(
            String key, List<ByteBuffer> parts, Function<List<ByteBuffer>, CompletableFuture<Void>> send) {
        long bytes = parts.stream().mapToLong(ByteBuffer::remaining).sum();
        Call<Void> call = new Call<>(
                BucketTraffic.Request.PUT,
                key,
                bytes,
                () -> send.apply(parts.stream().map(ByteBuffer::duplicate).toList()));
        budget.inTurn(Work.UPLOAD, Math.max(bytes, LEAST_PUT_BYTES), () -> {
            var _ = call.start();
        });
        return call.result;
    }

    @Override
    public CompletableFuture<ByteBuffer> get(String key, long position, int length, Buffers buffers) {
        return new Call<>(
                        BucketTraffic.Request.GET,
                        key,
                        length,
                        () -> holderOf(key).get(key, position, length, buffers),
                        buffers::giveBack)
                .start();
    }

    @Override
    public CompletableFuture<Void> scan(String key, List<Part> parts, Buffers buffers) {
        long bytes = parts.stream().mapToLong(Part::length).sum();
        return new Call<>(
                        BucketTraffic.Request.GET,
                        key,
                        bytes,
                        () -> holderOf(key).scan(key, parts, buffers))
                .start();
    }

    @Override
    public CompletableFuture<List<Listed>> list(String startingWith, String after) {
        return new Call<>(
                        BucketTraffic.Request.LIST,
                        startingWith,
                        0,
                        () -> holderOf(startingWith).list(startingWith, after))
                .start();
    }

    @Override
    public CompletableFuture<HiddenPage> listHidden(String startingWith, String after) {
        return new Call<>(
                        BucketTraffic.Request.LIST,
                        startingWith,
                        0,
                        () -> holderOf(startingWith).listHidden(startingWith, after))
                .start();
    }

    /** The keys must all be of one cluster. */
    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        return new Call<>(
                        BucketTraffic.Request.DELETE,
                        keys.size() + " objects",
                        0,
                        () -> holderOf(keys.isEmpty() ? "" : keys.getFirst()).delete(keys))
                .start();
    }

    @Override
    public Bucket under(String prefix) {
        return new RetryingBucket(bucket.under(prefix), random, traffic, restoration, open, budget);
    }

    /** A restored cluster finds its predecessors' objects where they lie. Their keys begin with their cluster's id. */
    private Bucket holderOf(String key) {
        for (Restoration.Source source : restoration.get().sources()) {
            if (key.startsWith(HexFormat.of().toHexDigits(source.clusterId()))) {
                return bucket.under(source.prefix());
            }
        }
        return bucket;
    }

    void tick() {
        for (Call<?> call : open.toArray(Call<?>[]::new)) {
            call.tick();
        }
    }

    private final class Call<T> {
        private final BucketTraffic.Request request;
        private final String subject;
        private final long bytes;
        private final Supplier<CompletableFuture<T>> attempt;
        private final Consumer<T> discard;
        private final CompletableFuture<T> result = new WatchedFuture<>();
        private int age;
        private int nextTryAge = NEVER;
        private int begun;
        private int failed;
        private boolean isLate;

        Call(BucketTraffic.Request request, String subject, long bytes, Supplier<CompletableFuture<T>> attempt) {
            this(request, subject, bytes, attempt, _ -> {});
        }

        /** @param discard gets an answer that has come too late, or second */
        Call(
                BucketTraffic.Request request,
                String subject,
                long bytes,
                Supplier<CompletableFuture<T>> attempt,
                Consumer<T> discard) {
            this.discard = discard;
            this.request = request;
            this.subject = subject;
            this.bytes = bytes;
            this.attempt = attempt;
        }

        CompletableFuture<T> start() {
            open.add(this);
            tryOnce();
            return result;
        }

        private void tryOnce() {
            synchronized (this) {
                if (isLate) {
                    return;
                }
                nextTryAge = begun++ == 0 && request == BucketTraffic.Request.GET
                        ? SECOND_GET_TICKS * (int) Math.max(1, bytes / BYTES_PER_SECOND_GET)
                        : NEVER;
            }
            var _ = attempt.get().whenComplete((value, failure) -> {
                traffic.count(request, bytes, failure == null);
                if (failure != null) {
                    onFailure(Failures.cause(failure));
                } else if (open.remove(this)) {
                    traffic.onSuccess(request);
                    result.complete(value);
                } else {
                    discard.accept(value);
                }
            });
        }

        private void onFailure(Throwable failure) {
            boolean mayPass = failure instanceof BucketException refusal && refusal.reason() == Reason.UNAVAILABLE;
            boolean isFirst;
            synchronized (this) {
                isFirst = ++failed == 1;
                if (mayPass && failed < begun) {
                    return;
                }
                if (mayPass && !isFirst && failed < TRIES) {
                    nextTryAge = age + 1 + random.nextInt(1 << failed);
                    return;
                }
            }
            if (mayPass && isFirst && !result.isDone()) {
                // Most often the server has closed an idle connection.
                tryOnce();
            } else {
                fail(failure);
            }
        }

        void tick() {
            long deadline = (request == BucketTraffic.Request.GET ? GET_DEADLINE_TICKS : DEADLINE_TICKS)
                    + Bucket.transferMillis(bytes) / Ticks.MILLIS;
            boolean isOver;
            boolean hasJustPassed;
            boolean isDue;
            synchronized (this) {
                isLate = ++age >= deadline;
                hasJustPassed = age == deadline;
                isOver = isLate && (request != BucketTraffic.Request.PUT || failed == begun);
                isDue = age >= nextTryAge;
            }
            if (isOver) {
                fail(lateness(deadline));
            } else if (hasJustPassed) {
                traffic.onFailure(request, lateness(deadline));
            } else if (isDue) {
                tryOnce();
            }
        }

        private BucketException lateness(long deadlineTicks) {
            return new BucketException(
                    Reason.UNAVAILABLE,
                    "the bucket didn't answer a %s of %s within %d s"
                            .formatted(request, subject, deadlineTicks / Ticks.PER_SECOND));
        }

        private void fail(Throwable failure) {
            if (open.remove(this)) {
                traffic.onFailure(request, failure);
                result.completeExceptionally(failure);
            }
        }
    }
}
