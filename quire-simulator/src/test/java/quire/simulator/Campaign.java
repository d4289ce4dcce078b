package quire.simulator;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** Runs a range of schedules side by side. It is also the program behind bin/simulate. */
public final class Campaign {
    private static final String USAGE = """
            usage: bin/simulate --seeds A..B [--threads N] [--stop-at-first]   runs those schedules, A and B included
                                [--with-bucket]                                but only those of them that have a bucket
                                [--with-transactions]                          or that have transactions
                                [--with-all-features]                          or all features at once
                   bin/simulate --seed N [--messages]                          replays one, telling what happens
                   bin/simulate --traffic NODES                                counts what the controller of a busy cluster sends""";
    private static final int FAILURES_SHOWN = 40;

    private Campaign() {}

    /**
     * @param failures by seed, each with the command that replays it
     * @param reached how many schedules got into each situation, and came through
     */
    record Result(SortedMap<Long, String> failures, Map<Situation, Integer> reached) {}

    static Result run(long firstSeed, long lastSeed, int threads, boolean stopAtFirst) {
        return run(firstSeed, lastSeed, _ -> true, threads, stopAtFirst);
    }

    static Result run(long firstSeed, long lastSeed, LongPredicate isWanted, int threads, boolean stopAtFirst) {
        SortedMap<Long, String> failures = new ConcurrentSkipListMap<>();
        Map<Situation, Integer> reached = new ConcurrentHashMap<>();
        AtomicLong next = new AtomicLong(firstSeed);
        Runnable work = () -> {
            for (long seed = next.getAndIncrement(); seed <= lastSeed; seed = next.getAndIncrement()) {
                if (!isWanted.test(seed)) {
                    continue;
                }
                try {
                    Schedule.run(seed, null).reached().forEach(situation -> reached.merge(situation, 1, Integer::sum));
                } catch (RuntimeException | Error e) {
                    String what = e instanceof AssertionError ? e.getMessage() : e + " at " + origin(e);
                    failures.put(seed, what + "\n    replay: bin/simulate --seed " + seed);
                    System.err.println("Schedule " + seed + " failed: " + what);
                }
                if (stopAtFirst && !failures.isEmpty()) {
                    return;
                }
            }
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            IntStream.range(0, threads).forEach(_ -> pool.execute(work));
        }
        return new Result(failures, reached);
    }

    private static String origin(Throwable failure) {
        return Arrays.stream(failure.getStackTrace())
                .map(StackTraceElement::toString)
                .filter(frame -> frame.startsWith("quire."))
                .findFirst()
                .orElse("an unknown place");
    }

    public static void main(String[] args) {
        List<String> words = List.of(args);
        String seed = valueOf("--seed", words, "");
        String[] seeds = valueOf("--seeds", words, "").split("\\.\\.");
        if (seed.matches("\\d+")) {
            replay(Long.parseLong(seed), words.contains("--messages"));
        } else if (seeds.length == 2 && (seeds[0] + seeds[1]).matches("\\d+")) {
            int threads = Integer.parseInt(
                    valueOf("--threads", words, "" + Runtime.getRuntime().availableProcessors()));
            LongPredicate isWanted =
                    each -> (!words.contains("--with-bucket") || TieringWorkload.settings(each) != null)
                            && (!words.contains("--with-transactions") || TransactionWorkload.isPartOf(each))
                            && (!words.contains("--with-all-features")
                                    || Extras.of(each).allFeatures());
            report(
                    Long.parseLong(seeds[0]),
                    Long.parseLong(seeds[1]),
                    isWanted,
                    threads,
                    words.contains("--stop-at-first"));
        } else if (valueOf("--traffic", words, "") instanceof String nodes && nodes.matches("\\d+")) {
            System.out.println(ControllerTraffic.of(Integer.parseInt(nodes)).describe());
        } else {
            System.err.println(USAGE);
            System.exit(2);
        }
    }

    private static String valueOf(String option, List<String> words, String fallback) {
        int index = words.indexOf(option);
        return index >= 0 && index + 1 < words.size() ? words.get(index + 1) : fallback;
    }

    private static void replay(long seed, boolean messages) {
        long digest = Schedule.run(seed, line -> {
                    if (messages || !Trace.isDetail(line)) {
                        System.out.println(line);
                    }
                })
                .digest();
        System.out.printf("Schedule %d passed; its digest is %016x.%n", seed, digest);
    }

    private static void report(long first, long last, LongPredicate isWanted, int threads, boolean stopAtFirst) {
        long startNanos = System.nanoTime();
        Result result = run(first, last, isWanted, threads, stopAtFirst);
        for (Situation situation : Situation.values()) {
            System.out.printf("%7d  %s%n", result.reached().getOrDefault(situation, 0), situation);
        }
        SortedMap<Long, String> failures = result.failures();
        failures.values().stream().limit(FAILURES_SHOWN).forEach(System.out::println);
        System.out.printf(
                "Seeds %d..%d: %d failed, in %.1f s on %d threads.%n",
                first, last, failures.size(), (System.nanoTime() - startNanos) / 1e9, threads);
        System.exit(failures.isEmpty() ? 0 : 1);
    }
}
