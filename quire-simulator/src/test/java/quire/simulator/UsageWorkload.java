package quire.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import quire.broker.LedJournal;
import quire.feature.usage.Balance;
import quire.feature.usage.Charge;
import quire.feature.usage.HourlyBills;
import quire.feature.usage.LedgerHour;
import quire.feature.usage.Payer;
import quire.feature.usage.Traffic;
import quire.feature.usage.UsageEntry.Carried;
import quire.feature.usage.UsageService;
import quire.feature.usage.UsageStatement;
import quire.model.PieceIds;
import quire.model.entry.BatchBytes;
import quire.model.entry.Payload;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Topic;

/**
 * Has nodes count requests, carry old totals over and give statements, and checks the bills. Bytes in must be exactly those
 * of the clients' batches that committed. No request may be billed twice, and only a crash may leave one unbilled. The hours
 * must add up to the totals, though one node's clock is wrong.
 */
final class UsageWorkload implements Workload {
    private static final int FIRST_HOUR = 500_000;
    private static final int CLOCK_SPEED = 500;
    private static final String COUNTED = "counted";
    private static final Payer CARRIED = new Payer("carried", 0);

    /** One request, which has a payer of its own so that the bill tells what became of it. */
    private static final class Count {
        final Meter meter;
        boolean isSaved;

        Count(Meter meter) {
            this.meter = meter;
        }
    }

    private static final class Meter {
        final NodeProcess process;
        final List<Count> counts = new ArrayList<>();
        final List<Charge> untaken = new ArrayList<>();

        Meter(NodeProcess process) {
            this.process = process;
        }

        List<Charge> take() {
            List<Charge> taken = List.copyOf(untaken);
            untaken.clear();
            return taken;
        }

        UsageService service() {
            return process.broker.service(UsageService.class);
        }
    }

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final long meanGap;
    private final Map<NodeProcess, Meter> meters = new IdentityHashMap<>();
    private final List<Count> counts = new ArrayList<>();
    private long mostOffered;
    private long mostCarried;
    private int run;
    private long clockMillis = FIRST_HOUR * LedgerHour.MILLIS;
    private Duration clockSetAt = Duration.ZERO;
    private int clockSpeed = 1;

    UsageWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("usage");
        this.meanGap = random.between(200 * World.MILLI, 5 * World.SECOND);
    }

    @Override
    public void start() {
        setClockSpeed(CLOCK_SPEED);
        keepUsing(++run);
    }

    @Override
    public void stop() {
        setClockSpeed(1);
        run++;
    }

    private void keepUsing(int thisRun) {
        if (thisRun != run) {
            return;
        }
        world.after((long) (meanGap * random.nextExponential()), () -> keepUsing(thisRun));
        if (random.oneOf(cluster.nodes()).process() instanceof NodeProcess process) {
            int dice = random.nextInt(10);
            long oldTotal = random.nextLong(1, 1000);
            process.engine().execute(() -> {
                Meter meter = meters.computeIfAbsent(process, _ -> install(process, oldTotal));
                count(meter);
                if (dice < 3) {
                    save(meter);
                } else if (dice < 5) {
                    checkStatement(meter);
                }
            });
        }
    }

    private Meter install(NodeProcess process, long oldTotal) {
        var meter = new Meter(process);
        meter.service().meterWith(meter::take);
        // An hour passes in a few seconds, and one node's clock is a year off.
        long errorMillis =
                process.node.equals(cluster.node(1)) ? Duration.ofDays(365).toMillis() : 0;
        meter.service().keepHoursWith(Bills.hostWith(() -> fastClockMillis() + errorMillis));
        mostOffered = Math.max(mostOffered, oldTotal);
        var copy = new Carried(
                1, 1, Carried.COMMON_RUN, List.of(), List.of(new Charge(CARRIED, new Traffic(0, oldTotal, 0))));
        var _ = meter.service().carryOver(List.of(copy)).thenRun(() -> mostCarried = Math.max(mostCarried, oldTotal));
        return meter;
    }

    private long fastClockMillis() {
        return clockMillis + cluster.elapsed().minus(clockSetAt).toMillis() * clockSpeed;
    }

    /** In the simulation's time, at the clock's present speed. */
    long untilNextHour() {
        return (LedgerHour.MILLIS - fastClockMillis() % LedgerHour.MILLIS) * World.MILLI / clockSpeed;
    }

    private void setClockSpeed(int speed) {
        clockMillis = fastClockMillis();
        clockSetAt = cluster.elapsed();
        clockSpeed = speed;
    }

    private void count(Meter meter) {
        meter.untaken.add(new Charge(new Payer(COUNTED, counts.size()), new Traffic(0, 0, 1)));
        counts.add(new Count(meter));
        meter.counts.add(counts.getLast());
    }

    private void save(Meter meter) {
        List<Count> before = List.copyOf(meter.counts);
        var _ = meter.service().save().thenAccept(isSaved -> before.forEach(count -> count.isSaved |= isSaved));
    }

    /** Even a leader that has been replaced must not say too little. */
    private void checkStatement(Meter meter) {
        Map<Integer, Integer> ends = new HashMap<>();
        cluster.topology()
                .journals()
                .forEach(row ->
                        ends.put(row.id(), cluster.invariants.journal(row.id()).end()));
        var _ = meter.service().statement(_ -> true).thenAccept(statement -> {
            Map<String, Long> due = new TreeMap<>();
            statement.journals().forEach(journal -> addWritten(journal, ends.getOrDefault(journal, 0), due));
            Map<String, Long> billed = bytesIn(statement);
            if (keepsPromises(statement.journals())
                    && due.entrySet().stream()
                            .anyMatch(each -> billed.getOrDefault(each.getKey(), 0L) < each.getValue())) {
                // A future would swallow it.
                world.after(0, () -> {
                    throw world.violation(
                            "%s billed %s for journals %s, which had committed %s",
                            meter.process.node, billed, statement.journals(), due);
                });
            }
        });
    }

    @Override
    public void audit() {
        List<UsageStatement> parts = new ArrayList<>();
        for (SimulatedNode node : cluster.nodes()) {
            if (node.isRunning()) {
                parts.add(Bills.statementOf(cluster, node));
                checkBytesIn(node, parts.getLast());
            }
        }
        UsageStatement all = UsageStatement.of(parts);
        List<Integer> journals =
                cluster.topology().journals().stream().map(JournalRow::id).toList();
        if (!all.journals().stream().sorted().toList().equals(journals)) {
            throw world.violation("the statements of a whole cluster are of journals %s", all.journals());
        }
        Map<Payer, Traffic> billed = new HashMap<>();
        checkHours(all);
        all.balances().forEach(charge -> billed.merge(charge.payer(), charge.traffic(), Traffic::plus));
        checkRequests(billed, keepsPromises(journals));
        if (keepsPromises(journals) && cluster.partitions().stream().allMatch(SimulatedPartition::keepsPromises)) {
            checkStored();
        }
        long carried = billed.getOrDefault(CARRIED, Traffic.NONE).bytesOut();
        if (carried > mostOffered || (carried < mostCarried && keepsPromises(journals))) {
            throw world.violation("%d were carried over, not from %d to %d", carried, mostCarried, mostOffered);
        }
    }

    private void checkBytesIn(SimulatedNode node, UsageStatement statement) {
        Map<String, Long> due = new TreeMap<>();
        statement
                .journals()
                .forEach(journal ->
                        addWritten(journal, cluster.invariants.journal(journal).end(), due));
        if (keepsPromises(statement.journals()) && !bytesIn(statement).equals(due)) {
            throw world.violation(
                    "%s bills %s for journals %s, which committed %s",
                    node, bytesIn(statement), statement.journals(), due);
        }
    }

    /** The journals with a partition's earlier pieces hear of a trim or a deletion a little later. */
    private void checkStored() {
        for (int second = 0; ; second++) {
            long billed = Bills.statementOf(cluster).balances().stream()
                    .mapToLong(Balance::storedBytes)
                    .sum();
            long held = cluster.partitions().stream()
                    .filter(partition ->
                            partition.exists() && !partition.topic().name().equals(Topic.GROUPS))
                    .mapToLong(partition ->
                            partition.isServed() && partition.ledBy(partition.leader()) instanceof LedJournal led
                                    ? led.retainedBytes(partition.route().pieceId())
                                    : 0)
                    .sum();
            if (billed == held) {
                return;
            } else if (second == 60) {
                throw world.violation("%d bytes are billed as stored, and the partitions hold %d", billed, held);
            }
            cluster.runFor(Duration.ofSeconds(1));
        }
    }

    private void checkHours(UsageStatement all) {
        int present = LedgerHour.hourOf(fastClockMillis());
        Map<String, Traffic> inHours = new TreeMap<>();
        for (HourlyBills.Bill bill :
                new HourlyBills(all, FIRST_HOUR, present + 1, present, payer -> Optional.of(payer.tenant())).bills()) {
            inHours.put(
                    bill.tenant(),
                    new Traffic(
                            LongStream.of(bill.bytesIn()).sum(),
                            LongStream.of(bill.bytesOut()).sum(),
                            LongStream.of(bill.requests()).sum()));
        }
        inHours.values().removeIf(Traffic.NONE::equals);
        Map<String, Traffic> totals = all.balances().stream()
                .filter(balance ->
                        !balance.payer().equals(CARRIED) && !balance.traffic().equals(Traffic.NONE))
                .collect(Collectors.toMap(balance -> balance.payer().tenant(), Balance::traffic, Traffic::plus));
        if (!inHours.equals(totals)) {
            throw world.violation("the hours so far add up to %s, and the totals are %s", inHours, totals);
        }
    }

    private void checkRequests(Map<Payer, Traffic> billed, boolean isWhole) {
        for (int number = 0; number < counts.size(); number++) {
            Count count = counts.get(number);
            NodeProcess counter = count.meter.process;
            long times = billed.getOrDefault(new Payer(COUNTED, number), Traffic.NONE)
                    .requests();
            if (times > 1 || (times == 0 && isWhole && (count.isSaved || counter.node.process() == counter))) {
                throw world.violation("request %d, which %s counted, is billed %d times", number, counter.node, times);
            }
            world.reachIf(times == 1 && counter.node.process() != counter, Situation.USAGE_OUTLASTS_ITS_NODE);
        }
    }

    private void addWritten(int journal, int end, Map<String, Long> bytesByTenant) {
        JournalHistory history = cluster.invariants.journal(journal);
        for (int position = 0; position < end && !history.forfeited; position++) {
            if (history.entry(position).payload() instanceof Payload.Batch(long id, BatchBytes bytes)
                    && !PieceIds.isAnnex(id)
                    && !bytes.isMarker()) {
                bytesByTenant.merge(cluster.partition(id).topic().tenant(), (long) bytes.length(), Long::sum);
            }
        }
    }

    private static Map<String, Long> bytesIn(UsageStatement statement) {
        Map<String, Long> billed = new TreeMap<>();
        statement.balances().stream()
                .filter(charge -> charge.traffic().bytesIn() != 0)
                .forEach(charge ->
                        billed.merge(charge.payer().tenant(), charge.traffic().bytesIn(), Long::sum));
        return billed;
    }

    private boolean keepsPromises(List<Integer> journals) {
        return journals.stream().noneMatch(journal -> cluster.invariants.journal(journal).forfeited);
    }
}
