package quire.bench;

import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import quire.bench.load.Generator;
import quire.bench.load.Workload;
import quire.bench.report.BenchReport;
import quire.bench.report.Trial;
import quire.bench.side.SideLoads;
import quire.bench.wire.BenchException;
import quire.bench.wire.ClientNetwork;
import quire.bench.wire.Cluster;
import quire.bench.wire.Pause;
import quire.bench.wire.RequestSender;

/** One run of the benchmark, from creating its topics to its report. */
public final class Bench {
    /** Lets a new rate settle before a search measures it. */
    private static final Duration LEAD_IN = Duration.ofSeconds(1);

    private static final Duration LONGER_THAN_ANY_SEARCH = Duration.ofDays(365);
    private static final long POLL_NANOS = 50_000_000;

    private final BenchOptions options;
    private final BenchProgress progress;
    private final Generator generator;
    private final CpuClock cpu;
    private final List<Trial> trials = new ArrayList<>();

    /** Which of the trials is the search's latest good hold, or -1. */
    private int lastHeld = -1;

    private Bench(BenchOptions options, BenchProgress progress, Generator generator, CpuClock cpu) {
        this.options = options;
        this.progress = progress;
        this.generator = generator;
        this.cpu = cpu;
    }

    /** @throws BenchException if the options make no sense, or the cluster can't be used */
    public static BenchReport run(BenchOptions options, BenchProgress progress) {
        options.validate();
        Workload workload = options.workload;
        var layout = options.layout();
        try (var network = new ClientNetwork("bench-control", 1)) {
            var cluster = new Cluster(
                    new RequestSender(network.nextLoop(), workload.credentials().shared(), options.patience),
                    workload.bootstrapAddresses(),
                    options.patience);
            Map<Integer, InetSocketAddress> nodes = cluster.discover();
            List<Cluster.Topic> topics = layout.topics();
            progress.note("creating %d topics on %d nodes".formatted(topics.size(), nodes.size()));
            long start = System.nanoTime();
            int created = cluster.create(topics);
            double createSeconds = secondsSince(start);

            try (var generator = new Generator(workload, layout, cluster, nodes);
                    var sideLoads = new SideLoads(workload, layout, options.patience)) {
                var bench = new Bench(options, progress, generator, new CpuClock(options.brokerPids, nodes.values()));
                bench.awaitLeaders();
                double readySeconds = secondsSince(start);
                progress.note("created %d new topics in %s s; %d partitions ready after %s s"
                        .formatted(created, createSeconds, generator.partitions(), readySeconds));
                int connections = generator.connections();
                if (workload.ownConnections || workload.hotPeriod != null) {
                    progress.note(connections + " connections, not counting stock clients' and those for lookups");
                }
                double touchAllSeconds = options.touchAll ? bench.touchAll() : 0;
                sideLoads.prepare(options.sideLoads);
                return bench.measure(
                        sideLoads,
                        new BenchReport.Setup(
                                nodes.size(),
                                generator.partitions(),
                                created,
                                connections,
                                createSeconds,
                                readySeconds,
                                touchAllSeconds));
            }
        }
    }

    private void awaitLeaders() {
        await("partitions without a leader", sample -> generator.partitions() - sample.positioned());
    }

    private double touchAll() {
        long start = System.nanoTime();
        var offered = new AtomicLong();
        generator.touchAll();
        await(
                "partitions not written and read back",
                sample -> generator.partitions() - offered.addAndGet(sample.tally().offered) + sample.backlog());
        progress.note("wrote and read back every partition in " + secondsSince(start) + " s");
        return secondsSince(start);
    }

    private void await(String what, ToLongFunction<Generator.Sample> remaining) {
        long least = Long.MAX_VALUE;
        long lastProgress = System.nanoTime();
        for (int polls = 1; least > 0; polls++) {
            Pause.until(System.nanoTime() + POLL_NANOS);
            long left = remaining.applyAsLong(generator.sample());
            if (left < least) {
                least = left;
                lastProgress = System.nanoTime();
            } else if (System.nanoTime() - lastProgress > options.patience.toNanos()) {
                throw new BenchException("gave up with " + left + " " + what);
            }
            if (polls % 100 == 0) {
                progress.note(left + " " + what);
            }
        }
    }

    private BenchReport measure(SideLoads sideLoads, BenchReport.Setup setup) {
        Long sustainedRate = null;
        if (options.rate == null) {
            long measureFrom = System.nanoTime() + options.warmup.toNanos();
            sideLoads.start(measureFrom, measureFrom + LONGER_THAN_ANY_SEARCH.toNanos());
            sustainedRate = search();
        } else {
            Duration warmup = awaitStart();
            long measureFrom = System.nanoTime() + warmup.toNanos();
            sideLoads.start(measureFrom, measureFrom + options.duration.toNanos());
            trials.add(trial(options.rate, warmup, options.duration, false));
        }
        Trial result = trials.remove(lastHeld < 0 ? trials.size() - 1 : lastHeld);
        return new BenchReport(
                options.describe(),
                List.of(options.workload.shard),
                setup,
                sustainedRate,
                result,
                generator.verdict(),
                generator.quietLeaders(),
                sideLoads.finish(),
                trials);
    }

    /** Waits for the common start, and returns what is left of the warm-up: a shard that is late joins in. */
    private Duration awaitStart() {
        if (options.startAt == null) {
            return options.warmup;
        }
        Instant start = Instant.ofEpochSecond(options.startAt);
        Pause.until(System.nanoTime() + Duration.between(Instant.now(), start).toNanos());
        Duration left = Duration.between(Instant.now(), start.plus(options.warmup));
        Workload.require(
                left.toMillis() > -100,
                "set-up ended " + -left.toSeconds()
                        + " s after measuring should have begun; choose a later --start-at");
        return left;
    }

    private long search() {
        if (options.warmup.toSeconds() > 0) {
            progress.note("warming up at " + options.startRate + " msgs/s");
            trial(options.startRate, options.warmup.minus(LEAD_IN), LEAD_IN, false);
        }
        return RateSearch.find(
                options.startRate, options.growth, rate -> attempt("probing", rate, options.probe), this::hold);
    }

    private boolean hold(long rate) {
        boolean held = attempt("holding", rate, options.duration);
        if (held) {
            lastHeld = trials.size() - 1;
        }
        return held;
    }

    private boolean attempt(String verb, long rate, Duration duration) {
        progress.note("%s %d msgs/s for %d s".formatted(verb, rate, duration.toSeconds()));
        trials.add(trial(rate, LEAD_IN, duration, true));
        progress.note(trials.getLast().summary());
        return trials.getLast().withinLimits();
    }

    private Trial trial(long rate, Duration warmup, Duration duration, boolean searching) {
        return new TrialRun(generator, cpu, progress, rate, this::isToldToStop)
                .run(
                        System.nanoTime() + warmup.toNanos(),
                        searching ? _ -> 1 : this::partOfRate,
                        (int) duration.toSeconds(),
                        searching,
                        options.patience);
    }

    private double partOfRate(int second) {
        long rampSeconds = options.ramp.toSeconds();
        return rampSeconds == 0 ? 1 : Math.clamp((options.warmup.toSeconds() + second + 1.0) / rampSeconds, 0, 1);
    }

    private boolean isToldToStop() {
        return options.rate != null && options.stopFile != null && Files.exists(options.stopFile);
    }

    private static double secondsSince(long startNanos) {
        return TrialRun.round((System.nanoTime() - startNanos) / 1e9);
    }
}
