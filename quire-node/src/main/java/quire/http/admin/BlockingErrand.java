package quire.http.admin;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import quire.broker.Broker;
import quire.feature.tiering.backup.OperatorErrand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.RestoreStep;

/** For a thread that may wait. */
record BlockingErrand(Broker broker) implements OperatorErrand {
    private static final long COMMAND_MILLIS = 30_000;

    @Override
    public <T> T await(CompletableFuture<T> step) {
        return step.join();
    }

    @Override
    public void pause(Duration time) {
        LockSupport.parkNanos(time.toNanos());
    }

    @Override
    public AdminResult administer(RestoreStep command) {
        return broker.administer(List.of(command), COMMAND_MILLIS).join().getFirst();
    }
}
