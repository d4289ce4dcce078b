package quire.storage.logstore;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import quire.model.OffsetRange;
import quire.partition.Partition;
import quire.storage.Replica;
import quire.storage.Store;
import quire.storage.StoreConfig;
import quire.storage.disk.SimulatedDisk;

/** A tiny store with a few modelled journals, and random things to do to them. The same seed does the same. */
final class Workload {
    final RandomGenerator random;
    final List<ModelledJournal> journals;
    private final StoreConfig config;
    private RunningStore running;

    Workload(long seed) throws IOException {
        this(seed, StoreConfig.tiny(1));
    }

    Workload(long seed, StoreConfig config) throws IOException {
        this.config = config;
        random = new SplittableRandom(seed);
        running = new RunningStore(new SimulatedDisk(), config, random);
        journals = IntStream.range(0, 3)
                .mapToObj(id -> new ModelledJournal(id, running.store, random))
                .toList();
    }

    RunningStore running() {
        return running;
    }

    SimulatedDisk disk() {
        return running.disk;
    }

    Store store() {
        return running.store;
    }

    void run(int steps) throws IOException {
        for (int i = 0; i < steps && running.failures.isEmpty(); i++) {
            act(journals.get(random.nextInt(journals.size())));
            letThreadsRun();
        }
    }

    private void act(ModelledJournal journal) throws IOException {
        Replica replica = journal.replica();
        int action = random.nextInt(1000);
        if (action < 600) {
            journal.append(journal.somePayload(journal.history()));
        } else if (action < 880) {
            replica.commit(random.nextLong(replica.committedEnd(), replica.end() + 1));
        } else if (action < 900) {
            journal.truncate(random.nextLong(replica.committedEnd(), replica.end() + 1));
        } else if (action < 910) {
            journal.transfer(random.nextInt(20), random.nextInt(3) > 0, this::letThreadsRun);
        } else if (action < 920) {
            long partitionId = journal.somePartition(journal.history());
            long from = random.nextLong(replica.state().nextOffset(partitionId) + 1);
            journal.mend(new OffsetRange(partitionId, from, from + 10));
        } else if (action < 921) {
            journal.drop();
        } else if (action < 930) {
            journal.checkTail();
        } else {
            journal.checker().checkAtRandom(journal.somePartition(journal.history()), random);
        }
    }

    private void letThreadsRun() {
        if (random.nextInt(4) == 0) {
            running.tick();
        }
        for (int tasks = random.nextInt(7); tasks > 0; tasks--) {
            running.step();
        }
        journals.forEach(ModelledJournal::notePromises);
    }

    void settle() {
        running.runFor(12_000);
        journals.forEach(ModelledJournal::notePromises);
    }

    /** Cuts the power or kills the process. Nothing flushed may be lost, and nothing may look damaged. */
    void crashAndCheck() throws IOException {
        assertEquals(List.of(), running.damage);
        long diskId = store().diskId();
        reopen(random.nextBoolean() ? disk().afterPowerCut(random) : disk().copy(), true);
        assertEquals(diskId, store().diskId());
        checkEverything();
    }

    void reopen(SimulatedDisk disk, boolean mustKeepPromises) throws IOException {
        running = new RunningStore(disk, config, random);
        journals.forEach(journal -> journal.recover(running.store, mustKeepPromises));
    }

    void checkEverything() throws IOException {
        for (ModelledJournal journal : journals) {
            journal.checker().checkEverything();
        }
    }

    /** Plays the other replicas: mends whatever the store reports, until it has nothing more to say. */
    void mendReportedDamage() {
        for (int round = 0; round < 3; round++) {
            settle();
            List<RunningStore.Damage> reported = List.copyOf(running.damage);
            running.damage.clear();
            reported.forEach(damage -> journals.get(damage.journal()).mend(damage.range()));
        }
    }

    /** A hot partition that keeps little and twenty sparse ones that keep everything, in one journal. */
    void produceMix(int batches) {
        ModelledJournal journal = journals.getFirst();
        for (int i = 1; i <= batches && running.failures.isEmpty(); i++) {
            journal.produce(i % 25 == 0 ? 1 + random.nextInt(20) : 0, 440);
            if (i % 20 == 0) {
                journal.expire(0, 100);
            }
            if (i % 4 == 0) {
                running.runFor(100);
                journal.notePromises();
            }
        }
    }

    long retainedBytes() {
        return journals.stream()
                .flatMap(journal -> journal.replica().state().partitions().stream())
                .mapToLong(Partition::retainedBytes)
                .sum();
    }

    List<String> files(String suffix) {
        return disk().list().keySet().stream()
                .filter(name -> name.endsWith(suffix))
                .toList();
    }
}
