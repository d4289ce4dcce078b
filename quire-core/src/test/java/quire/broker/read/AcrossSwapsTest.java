package quire.broker.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.partition.JournalState;
import quire.storage.Replica;

class AcrossSwapsTest {
    private static final long PIECE = 7;

    private JournalState state = new JournalState();
    private final Replica replica = (Replica)
            Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Replica.class}, (_, _, _) -> state);

    @Test
    void anEmptyReadFailsIfACopiedStateHasTakenItsPieceAwayWithoutASeal() {
        state.apply(new Entry(0, 1, 1, new Payload.OpenPartitions(List.of(PIECE))));
        var onDisk = new CompletableFuture<List<String>>();
        var answer = new AcrossSwaps(replica).ask(PIECE, () -> onDisk, batches -> !batches.isEmpty());

        state = new JournalState();
        onDisk.complete(List.of());

        assertThat(answer).isCompletedExceptionally();
    }
}
