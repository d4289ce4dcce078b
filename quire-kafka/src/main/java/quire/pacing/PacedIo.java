package quire.pacing;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Makes a busy event loop rest between turns, where nothing can wake it. Waking a thread costs more than serving a small
 * request, and the sender pays too. After a rest, one turn serves all that came meanwhile.
 */
public final class PacedIo implements IoHandler {
    private final IoHandler io;
    private final LongSupplier restNanos;
    private boolean busy;

    private PacedIo(IoHandler io, LongSupplier restNanos) {
        this.io = io;
        this.restNanos = restNanos;
    }

    public static IoHandlerFactory factory(LongSupplier restNanos) {
        return executor -> new PacedIo(Transport.BEST.io().newHandler(executor), restNanos);
    }

    @Override
    public int run(IoHandlerContext context) {
        long rest = restNanos.getAsLong();
        if (rest == 0 || !context.canBlock()) {
            return io.run(context);
        }
        if (busy) {
            LockSupport.parkNanos(rest);
        }
        long began = System.nanoTime();
        int handled = io.run(context);
        // A loop that had to wait longer than a rest would only wake twice by resting.
        busy = System.nanoTime() - began < rest;
        return handled;
    }

    @Override
    public void initialize() {
        io.initialize();
    }

    @Override
    public void prepareToDestroy() {
        io.prepareToDestroy();
    }

    @Override
    public void destroy() {
        io.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return io.register(handle);
    }

    @Override
    public void wakeup() {
        io.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return io.isCompatible(handleType);
    }
}
