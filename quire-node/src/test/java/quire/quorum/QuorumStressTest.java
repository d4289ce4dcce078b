package quire.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.quorum.Switchboard.Fate;

/**
 * Restarts and cuts off real voters at random under load, with one bad disk in each round. Too slow for every build: run
 * it with {@code -Dtest=QuorumStressTest -Dquorum.stress.seconds=300}, and {@code -Dquorum.stress.seed} to vary it.
 */
@EnabledIfSystemProperty(named = "quorum.stress.seconds", matches = "\\d+")
@Execution(ExecutionMode.CONCURRENT)
class QuorumStressTest {
    private final Random random = new Random(Long.getLong("quorum.stress.seed", 1));
    private final Map<String, CompletableFuture<Void>> appends = new HashMap<>();
    private final List<String> acknowledged = new ArrayList<>();
    private int commands;

    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void everyAcknowledgedCommandSurvivesOnce(int size) throws Exception {
        long end = System.currentTimeMillis() + 1000L * Integer.getInteger("quorum.stress.seconds");
        try (Voters voters = new Voters(root, size)) {
            Switchboard network = voters.throughSwitchboard();
            voters.found();
            int rounds = 0;
            for (; System.currentTimeMillis() < end; rounds++) {
                misbehave(voters, network, 1 + random.nextInt(size));
                recover(voters, network);
            }
            System.out.printf("%d voters: %d rounds, %d commands acknowledged%n", size, rounds, acknowledged.size());
        }
    }

    private void misbehave(Voters voters, Switchboard network, int victim) throws Exception {
        Path old = voters.copyDisk(victim);
        int size = voters.all().length;
        for (int step = 0; step < 6; step++) {
            load(voters, random.nextInt(600));
            int one = 1 + random.nextInt(size);
            int other = 1 + random.nextInt(size);
            if (step == 2) {
                spoil(voters, victim, old);
                continue;
            }
            switch (random.nextInt(7)) {
                case 0 -> network.isolate(one);
                case 1 -> network.route(frame -> frame.from() == one && frame.to() == other ? Fate.LOSE : Fate.DELIVER);
                case 2 ->
                    voters.currentLeader().ifPresent(id -> voters.quorum(id).handOver());
                default -> {
                    if (voters.isRunning(one)) {
                        voters.stop(one);
                    } else {
                        voters.start(one);
                    }
                }
            }
        }
    }

    private void spoil(Voters voters, int victim, Path old) throws IOException {
        int[] stopped = Arrays.stream(voters.all())
                .filter(id -> voters.isRunning(id) && (id == victim || random.nextInt(3) == 0))
                .toArray();
        voters.stop(stopped);
        List<Path> files = voters.files(victim, "");
        Path file = files.get(random.nextInt(files.size()));
        byte[] bytes = Files.readAllBytes(file);
        switch (random.nextInt(6)) {
            case 0 -> voters.wipe(victim);
            case 1 -> Files.delete(file);
            case 2 -> Files.write(file, Arrays.copyOf(bytes, random.nextInt(bytes.length + 1)));
            case 3 -> {
                if (bytes.length > 0) {
                    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
                }
                Files.write(file, bytes);
            }
            default -> voters.replaceDisk(victim, old);
        }
        for (int id : voters.all()) {
            if (!voters.isRunning(id) && (id == victim || random.nextBoolean())) {
                voters.start(id);
            }
        }
    }

    private void recover(Voters voters, Switchboard network) throws IOException {
        network.heal();
        for (int id : voters.all()) {
            if (!voters.isRunning(id)) {
                voters.start(id);
            }
        }
        appends.forEach((name, append) -> {
            if (Voters.succeeds(append)) {
                acknowledged.add(name);
            }
        });
        appends.clear();
        voters.commit("mark" + commands++);
        voters.awaitAgreement();
        Map<String, Integer> copies = new HashMap<>();
        voters.ledger(voters.leader()).names().forEach(name -> copies.merge(name, 1, Integer::sum));
        assertThat(acknowledged).allMatch(name -> copies.getOrDefault(name, 0) == 1);
        assertThat(voters.fatalities).isEmpty();
    }

    /** Offers commands to every voter, since a deposed leader may still take them. */
    private void load(Voters voters, int millis) throws InterruptedException {
        for (long end = System.currentTimeMillis() + millis; System.currentTimeMillis() < end; Thread.sleep(3)) {
            for (int id : voters.all()) {
                if (voters.isRunning(id) && voters.ledger(id).leadingTerm > 0) {
                    String name = "c" + commands++;
                    int padding = commands % 50 == 0 ? 1 << 20 : 0;
                    appends.put(name, voters.quorum(id).append(Ledger.command(name, padding)));
                }
            }
        }
    }
}
