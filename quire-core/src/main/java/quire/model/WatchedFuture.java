package quire.model;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The future that nodes use. A plain one keeps whatever a callback throws, so a bug vanishes if nobody looks at the
 * result, or if a later step takes every failure for an outage. This one {@link UnexpectedFailure reports} it too, and so
 * does each future that is derived from it.
 */
public class WatchedFuture<T> extends CompletableFuture<T> {
    public static <U> CompletableFuture<U> completedFuture(@Nullable U value) {
        var future = new WatchedFuture<U>();
        future.complete(value);
        return future;
    }

    public static <U> CompletableFuture<U> failedFuture(Throwable failure) {
        var future = new WatchedFuture<U>();
        future.completeExceptionally(failure);
        return future;
    }

    public static <U> CompletableFuture<U> supplyAsync(Supplier<U> work, Executor executor) {
        Function<Supplier<U>, U> watched = function(Supplier::get);
        return new WatchedFuture<U>().completeAsync(() -> watched.apply(work), executor);
    }

    public static CompletableFuture<Void> runAsync(Runnable work, Executor executor) {
        return supplyAsync(
                () -> {
                    work.run();
                    return null;
                },
                executor);
    }

    public static CompletableFuture<Void> allOf(CompletableFuture<?>... futures) {
        return watch(CompletableFuture.allOf(futures));
    }

    public static CompletableFuture<Object> anyOf(CompletableFuture<?>... futures) {
        return watch(CompletableFuture.anyOf(futures));
    }

    /** For a library's future. Cancelling the result doesn't cancel that one. */
    public static <U> CompletableFuture<U> watch(CompletableFuture<U> plain) {
        return completedFuture(plain).thenCompose(Function.identity());
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new WatchedFuture<>();
    }

    @Override
    public <U> CompletableFuture<U> thenApply(Function<? super T, ? extends U> step) {
        return super.thenApply(function(step));
    }

    @Override
    public <U> CompletableFuture<U> thenApplyAsync(Function<? super T, ? extends U> step, Executor executor) {
        return super.thenApplyAsync(function(step), executor);
    }

    @Override
    public <U> CompletableFuture<U> thenCompose(Function<? super T, ? extends CompletionStage<U>> step) {
        return super.thenCompose(function(step));
    }

    @Override
    public <U> CompletableFuture<U> thenComposeAsync(
            Function<? super T, ? extends CompletionStage<U>> step, Executor executor) {
        return super.thenComposeAsync(function(step), executor);
    }

    @Override
    public CompletableFuture<Void> thenAccept(Consumer<? super T> step) {
        return super.thenAccept(consumer(step));
    }

    @Override
    public CompletableFuture<Void> thenAcceptAsync(Consumer<? super T> step, Executor executor) {
        return super.thenAcceptAsync(consumer(step), executor);
    }

    @Override
    public CompletableFuture<Void> thenRun(Runnable step) {
        return super.thenRun(runnable(step));
    }

    @Override
    public CompletableFuture<Void> thenRunAsync(Runnable step, Executor executor) {
        return super.thenRunAsync(runnable(step), executor);
    }

    @Override
    public <U, V> CompletableFuture<V> thenCombine(
            CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> step) {
        return super.thenCombine(other, biFunction(step));
    }

    @Override
    public <U, V> CompletableFuture<V> thenCombineAsync(
            CompletionStage<? extends U> other, BiFunction<? super T, ? super U, ? extends V> step, Executor executor) {
        return super.thenCombineAsync(other, biFunction(step), executor);
    }

    @Override
    public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> step) {
        return super.whenComplete(biConsumer(step));
    }

    @Override
    public CompletableFuture<T> whenCompleteAsync(BiConsumer<? super T, ? super Throwable> step, Executor executor) {
        return super.whenCompleteAsync(biConsumer(step), executor);
    }

    @Override
    public <U> CompletableFuture<U> handle(BiFunction<? super T, Throwable, ? extends U> step) {
        return super.handle(biFunction(step));
    }

    @Override
    public <U> CompletableFuture<U> handleAsync(BiFunction<? super T, Throwable, ? extends U> step, Executor executor) {
        return super.handleAsync(biFunction(step), executor);
    }

    @Override
    public CompletableFuture<T> exceptionally(Function<Throwable, ? extends T> step) {
        return super.exceptionally(function(step));
    }

    @Override
    public CompletableFuture<T> exceptionallyAsync(Function<Throwable, ? extends T> step, Executor executor) {
        return super.exceptionallyAsync(function(step), executor);
    }

    @Override
    public CompletableFuture<T> exceptionallyCompose(Function<Throwable, ? extends CompletionStage<T>> step) {
        return super.exceptionallyCompose(function(step));
    }

    @Override
    public CompletableFuture<T> exceptionallyComposeAsync(
            Function<Throwable, ? extends CompletionStage<T>> step, Executor executor) {
        return super.exceptionallyComposeAsync(function(step), executor);
    }

    private static <A, R> Function<A, R> function(Function<A, R> step) {
        return a -> {
            try {
                return step.apply(a);
            } catch (RuntimeException | Error e) {
                UnexpectedFailure.reportIfBug(e);
                throw e;
            }
        };
    }

    private static <A, B, R> BiFunction<A, B, R> biFunction(BiFunction<A, B, R> step) {
        return (a, b) -> {
            try {
                return step.apply(a, b);
            } catch (RuntimeException | Error e) {
                UnexpectedFailure.reportIfBug(e);
                throw e;
            }
        };
    }

    private static <A> Consumer<A> consumer(Consumer<A> step) {
        return a -> {
            try {
                step.accept(a);
            } catch (RuntimeException | Error e) {
                UnexpectedFailure.reportIfBug(e);
                throw e;
            }
        };
    }

    private static <A, B> BiConsumer<A, B> biConsumer(BiConsumer<A, B> step) {
        return (a, b) -> {
            try {
                step.accept(a, b);
            } catch (RuntimeException | Error e) {
                UnexpectedFailure.reportIfBug(e);
                throw e;
            }
        };
    }

    private static Runnable runnable(Runnable step) {
        return () -> {
            try {
                step.run();
            } catch (RuntimeException | Error e) {
                UnexpectedFailure.reportIfBug(e);
                throw e;
            }
        };
    }
}
