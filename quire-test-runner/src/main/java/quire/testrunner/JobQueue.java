package quire.testrunner;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Decides which job starts next: the widest first, since narrow ones fill gaps best, and among equals the longest. */
final class JobQueue {
    private final int cores;
    private final List<Job> waiting;

    JobQueue(Collection<Job> jobs, int cores) {
        this.cores = cores;
        waiting = new ArrayList<>(jobs);
        waiting.sort(Comparator.comparingInt(this::width)
                .thenComparingDouble(Job::expectedSeconds)
                .reversed());
    }

    /** The number of cores that a job gets on this machine. */
    int width(Job job) {
        return Math.min(job.cores(), cores);
    }

    /** A job that fits beside the running ones. */
    Optional<Job> next(List<Job> running) {
        if (waiting.isEmpty()) {
            return Optional.empty();
        }
        int free = cores - running.stream().mapToInt(this::width).sum();
        int widest = width(waiting.getFirst());
        if (widest <= free) {
            return Optional.of(waiting.getFirst());
        }
        // Narrower jobs get only the cores that the widest can't use, or they would keep those waiting.
        int narrow = running.stream()
                .mapToInt(this::width)
                .filter(width -> width < widest)
                .sum();
        int spare = Math.min(free, cores % widest - narrow);
        return waiting.stream()
                .filter(job -> width(job) <= spare)
                .max(Comparator.comparingDouble(Job::expectedSeconds));
    }

    /** A job that no delay can fail, to use the time that clusters leave idle. Only while more of those are to come. */
    Optional<Job> nextForIdleTime() {
        return waiting.stream()
                .filter(job -> job.is(TestModule.Kind.COMPUTATION) && job.cores() == 1)
                .findFirst()
                .filter(_ -> waiting.stream().anyMatch(job -> job.is(TestModule.Kind.CLUSTERS)));
    }

    void remove(Job job) {
        waiting.remove(job);
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }
}
