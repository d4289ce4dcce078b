package quire.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quire.model.Outcome;
import quire.model.metadata.JournalRow;

/**
 * Has applications write transactions over the random clients' partitions, in both protocols, while consumers read what is committed.
 * Applications abort, dawdle past their timeouts, and are replaced while they still run. {@link SimulatedTransaction} and {@link
 * TransactionHistory} check each step, and this checks that no transaction hangs.
 */
final class TransactionWorkload implements Workload {
    private static final long FIRST_AGED_PRODUCER_ID = 5;

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;

    private final long meanGap;
    private final double abortChance;
    private final List<Application> applications = new ArrayList<>();
    private final Map<Long, CommittedReader> readers = new HashMap<>();
    private boolean isUnderLoad;
    private int run;

    TransactionWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("transactions");

        this.meanGap = random.between(20 * World.MILLI, World.SECOND);
        this.abortChance = random.oneOf(List.of(0.1, 0.5));
    }

    static boolean isPartOf(long seed) {
        return new RandomStream(seed, "has transactions").chance(0.2)
                || Extras.of(seed).allFeatures();
    }

    @Override
    public void prepare() {
        int applicationCount = isPartOf(cluster.blueprint.seed) ? random.nextInt(1, 4) : 0;
        for (int i = 0; i < applicationCount; i++) {
            applications.add(new Application(i));
        }
    }

    /** One transactional id, and the instances that have it in turn. */
    private final class Application {
        final String id;
        int busyInstances;
        boolean hasCommittedSinceTheLoad = true;

        private final TransactionalProducer.Protocol protocol =
                random.oneOf(List.of(TransactionalProducer.Protocol.values()));
        private @Nullable TransactionalProducer newest;

        Application(int number) {
            id = "tenant%d.application".formatted(number);
            cluster.coordinators.create();
            if (random.chance(0.5)) {
                int epoch = Short.MAX_VALUE - (int) random.between(1, 20);
                cluster.runUntil(
                        () -> cluster.coordinators.journalOf(id) instanceof JournalRow row
                                && row.hasLeader()
                                && cluster.await(cluster.node(row.leader())
                                                .broker()
                                                .service(EpochAger.class)
                                                .age(id, FIRST_AGED_PRODUCER_ID + number, epoch))
                                        == Outcome.OK,
                        Duration.ofSeconds(10));
            }
        }

        void startInstance() {
            Duration timeout = Duration.ofMillis(isUnderLoad ? random.between(500, 8000) : 8000);
            var producer = new TransactionalProducer(cluster, id, protocol, timeout);
            producer.echoRequests(isUnderLoad ? 0.1 : 0);
            newest = producer;
            busyInstances++;
            var _ = producer.init().thenAccept(isReady -> goOn(producer, isReady));
        }

        /** Outside the future, which would swallow an exception. An instance that has been replaced goes on until it is fenced. */
        private void goOn(TransactionalProducer producer, boolean isReady) {
            world.after(random.chance(0.5) || !isUnderLoad ? 0 : (long) (meanGap * random.nextExponential()), () -> {
                if (isReady && (isUnderLoad || !hasCommittedSinceTheLoad)) {
                    transact(producer);
                    return;
                }
                busyInstances--;
                if (isUnderLoad && producer == newest) {
                    startInstance();
                }
            });
        }

        private void transact(TransactionalProducer producer) {
            boolean isProbe = !isUnderLoad;
            boolean commits = isProbe || !random.chance(abortChance);
            if (isUnderLoad && producer == newest && random.chance(0.05)) {
                world.after(random.between(World.MILLI, 300 * World.MILLI), this::startInstance);
            }
            var _ = writeSome(producer)
                    .thenCompose(this::perhapsDawdle)
                    .thenCompose(isWritten -> end(producer, isWritten, commits))
                    .thenCompose(hasEnded -> {
                        hasCommittedSinceTheLoad |= isProbe && hasEnded;
                        return hasEnded ? CompletableFuture.completedFuture(true) : producer.init();
                    })
                    .thenAccept(isReady -> goOn(producer, isReady));
        }

        /** Gives false unless all has gone as planned. Under the older protocol, only a new epoch shuts unanswered batches out. */
        private CompletableFuture<Boolean> end(TransactionalProducer producer, boolean isWritten, boolean commits) {
            if (isWritten) {
                return producer.end(commits);
            }
            return protocol == TransactionalProducer.Protocol.KIP_890 && isUnderLoad
                    ? producer.end(false)
                    : CompletableFuture.completedFuture(false);
        }

        private CompletableFuture<Boolean> writeSome(TransactionalProducer producer) {
            List<SimulatedPartition> partitions = cluster.partitions().stream()
                    .filter(SimulatedPartition::exists)
                    .toList();
            CompletableFuture<Boolean> all = CompletableFuture.completedFuture(true);
            for (long count = random.between(1, 7); count > 0; count--) {
                String text = Character.toString('a' + random.nextInt(26)).repeat((int) random.between(1, 300));
                SimulatedPartition partition = random.oneOf(partitions);
                int records = random.nextInt(1, 4);
                all = all.thenCombine(
                        producer.write(partition, cluster.texts.perhapsEnlarged(text, records), records),
                        Boolean::logicalAnd);
            }
            CompletableFuture<Boolean> written = all;
            if (isUnderLoad && random.chance(0.1)) {
                // The application gives up while its batches are on their way.
                world.after(random.between(100, 50 * World.MILLI), () -> written.complete(false));
            }
            return written;
        }

        private CompletableFuture<Boolean> perhapsDawdle(boolean isWritten) {
            var later = new CompletableFuture<Boolean>();
            world.after(
                    isUnderLoad && random.chance(0.2) ? random.between(10 * World.MILLI, 4 * World.SECOND) : 0,
                    () -> later.complete(isWritten));
            return later;
        }
    }

    @Override
    public void start() {
        isUnderLoad = true;
        for (Application application : applications) {
            application.hasCommittedSinceTheLoad = false;
            application.startInstance();
        }
        if (!applications.isEmpty()) {
            keepReading(++run);
        }
    }

    @Override
    public void stop() {
        isUnderLoad = false;
        run++;
    }

    private void keepReading(int thisRun) {
        if (thisRun != run) {
            return;
        }
        world.after((long) (100 * World.MILLI * random.nextExponential()), () -> keepReading(thisRun));
        SimulatedPartition partition = random.oneOf(cluster.partitions());
        List<SimulatedNode> claimants = partition.claimants();
        if (!claimants.isEmpty()) {
            SimulatedNode node = random.oneOf(claimants);
            long anywhere = random.nextLong(partition.via(node).nextOffset() + 1);
            CommittedReader reader = readers.compute(
                    partition.id(),
                    (_, old) -> old == null || random.chance(0.2) ? new CommittedReader(partition, anywhere) : old);
            var _ = reader.fetchFrom(node, (int) random.between(1, 20_000));
        }
    }

    @Override
    public Optional<String> unfinished() {
        Optional<String> stalled = Optional.empty();
        for (Application application : applications) {
            if (application.busyInstances == 0 && !application.hasCommittedSinceTheLoad) {
                application.startInstance();
            }
            if (application.busyInstances > 0) {
                stalled = Optional.of(application.id + " commits no transaction");
            }
        }
        return stalled.or(this::backlog);
    }

    @Override
    public Optional<String> backlog() {
        return applications.isEmpty()
                ? Optional.empty()
                : cluster.partitions().stream()
                        .filter(partition -> partition.exists() && partition.isServed())
                        .map(partition -> partition.via(partition.leader()))
                        .flatMap(leader -> leader
                                .led()
                                .openTransactions(leader.route().pieceId())
                                .stream()
                                .map(open -> open + " hangs in " + leader.partition()))
                        .findFirst();
    }

    @Override
    public void audit() {
        for (SimulatedPartition partition : cluster.partitions()) {
            if (!applications.isEmpty() && partition.exists()) {
                new CommittedReader(partition, 0).readAll((int) random.between(2000, 100_000));
            }
        }
    }
}
