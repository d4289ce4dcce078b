package quire.simulator;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.AbstractEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/** A {@link Lane} as Netty and the front end see it. It ends with its process, and its timers can't be cancelled. */
@SuppressWarnings({"NullAway", "deprecation"})
final class SimulatedEventLoop extends AbstractEventExecutor implements EventLoop {
    private final World world;
    private final Lane lane;
    private boolean isRunningATask;

    SimulatedEventLoop(World world, Lane lane) {
        this.world = world;
        this.lane = lane;
    }

    @Override
    public void execute(Runnable task) {
        lane.execute(() -> {
            isRunningATask = true;
            task.run();
            isRunningATask = false;
        });
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return isRunningATask;
    }

    @Override
    public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
        world.after(unit.toMicros(delay), () -> execute(task));
        return null;
    }

    @Override
    public ScheduledFuture<?> scheduleWithFixedDelay(Runnable task, long firstDelay, long delay, TimeUnit unit) {
        return schedule(
                () -> {
                    task.run();
                    var _ = scheduleWithFixedDelay(task, delay, delay, unit);
                },
                firstDelay,
                unit);
    }

    @Override
    public ChannelFuture register(Channel channel) {
        return register(new DefaultChannelPromise(channel, this));
    }

    @Override
    public ChannelFuture register(ChannelPromise promise) {
        return register(promise.channel(), promise);
    }

    @Override
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
        channel.unsafe().register(this, promise);
        return promise;
    }

    @Override
    public EventLoopGroup parent() {
        return this;
    }

    @Override
    public EventLoop next() {
        return this;
    }

    @Override
    public boolean isShuttingDown() {
        return false;
    }

    @Override
    public boolean isShutdown() {
        return false;
    }

    @Override
    public boolean isTerminated() {
        return false;
    }

    @Override
    public void shutdown() {
        throw new UnsupportedOperationException();
    }

    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Future<?> terminationFuture() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        throw new UnsupportedOperationException();
    }
}
