package quire.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quire.broker.Broker;
import quire.kafka.quota.Accounts;
import quire.kafka.quota.Totals;
import quire.model.ClusterState;
import quire.node.UsageFiles.Saved;

class UsageKeeperTest {
    @Test
    @Timeout(60)
    void aReadErrorThatPassesCostsNoTotals(@TempDir Path data) throws IOException, InterruptedException {
        new UsageFiles(data).write(new Saved(1, 7, 100, List.of(new Totals("shop", 0, 10, 20, 30))));
        for (String name : UsageFiles.NAMES) {
            Files.move(data.resolve(name), data.resolve(name + ".away"));
            Files.createDirectory(data.resolve(name));
        }
        var cluster = new ClusterState();
        var broker = (Broker) Proxy.newProxyInstance(
                Broker.class.getClassLoader(), new Class<?>[] {Broker.class}, (_, _, _) -> cluster);
        var accounts = new Accounts(broker, Runnable::run);
        var keeper = new UsageKeeper(data, accounts, () -> 7);
        accounts.restore(List.of(new Totals("shop", 0, 1, 2, 3)));
        assertThat(keeper.save()).isFalse();

        for (String name : UsageFiles.NAMES) {
            Files.delete(data.resolve(name));
            Files.move(data.resolve(name + ".away"), data.resolve(name));
        }
        // A save gives up waiting for a slow disk, and goes on.
        while (!keeper.save()) {
            Thread.sleep(10);
        }
        keeper.close();

        assertThat(new UsageFiles(data).read())
                .contains(new Saved(2, 7, 100, List.of(new Totals("shop", 0, 11, 22, 33))));
    }
}
