package quire.testrunner;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/** Runs every job once, on cores that no other job is using, or in the time that those leave idle. */
final class Scheduler {
    /** It polls, since nothing tells it when another run frees a core. */
    private static final Duration POLL = Duration.ofMillis(100);

    private final Cores cores;
    private final JobStarter starter;
    private final Report report;
    private final int jobsInIdleTime;
    private final List<RunningJob> running = new CopyOnWriteArrayList<>();

    Scheduler(Cores cores, JobStarter starter, Report report, int jobsInIdleTime) {
        this.jobsInIdleTime = jobsInIdleTime;
        this.cores = cores;
        this.starter = starter;
        this.report = report;
    }

    void run(List<Job> jobs) throws IOException, InterruptedException {
        Runtime.getRuntime().addShutdownHook(new Thread(this::abandon));
        var queue = new JobQueue(jobs, cores.count());
        while (!queue.isEmpty() || !running.isEmpty()) {
            startWhatFits(queue);
            useIdleTime(queue);
            collectEnded();
            // Cores that have just been freed stay free meanwhile, which gives another run its turn.
            Thread.sleep(POLL);
        }
    }

    private void startWhatFits(JobQueue queue) throws IOException {
        while (true) {
            Optional<Job> next = queue.next(running.stream()
                    .filter(each -> !each.cores.isEmpty())
                    .map(each -> each.job)
                    .toList());
            List<Integer> borrowed = next.isEmpty() ? List.of() : cores.borrow(queue.width(next.get()));
            if (borrowed.isEmpty()) {
                if (running.isEmpty()) {
                    report.waitingForCores();
                }
                return;
            }
            queue.remove(next.get());
            running.add(starter.start(next.get(), borrowed));
        }
    }

    private void useIdleTime(JobQueue queue) throws IOException {
        if (running.stream().filter(each -> each.cores.isEmpty()).count() < jobsInIdleTime
                && queue.nextForIdleTime().orElse(null) instanceof Job job) {
            queue.remove(job);
            running.add(starter.start(job, List.of()));
        }
    }

    private void collectEnded() throws IOException, InterruptedException {
        for (RunningJob job : running) {
            if (job.hasEnded()) {
                report.add(job, job.collect());
                running.remove(job);
                cores.giveBack(job.cores);
            }
        }
    }

    private void abandon() {
        running.forEach(RunningJob::kill);
        running.forEach(RunningJob::deleteScratch);
    }
}
