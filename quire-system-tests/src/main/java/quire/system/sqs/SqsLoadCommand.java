package quire.system.sqs;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.security.AccessKey;
import quire.system.Await;

/** The load of {@code benchmarks/sqs}. A job is sent, received and deleted, and each must come once and unchanged. */
@Command(
        name = "sqs-load",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description = "Runs jobs through SQS's API on loopback ports.")
public final class SqsLoadCommand implements Callable<Integer> {
    private static final AccessKey KEY = new AccessKey("bench", "unchecked");
    private static final int HEAD_CHARS = 32;
    private static final int CREATORS = 64;

    @Parameters(paramLabel = "PORT", arity = "1..*")
    List<Integer> ports = new ArrayList<>();

    @Option(names = "--queues")
    int queues = 1;

    @Option(names = "--connections", description = "Of senders; there are as many workers.")
    int connections = 128;

    @Option(names = "--batch", description = "Messages to a request, from 1 to 10.")
    int batch = 1;

    @Option(names = "--bytes", description = "Of a message.")
    int bytes = 1000;

    @Option(names = "--rate", description = "Jobs a second. With 0, senders stay a few requests ahead of the workers.")
    int rate;

    @Option(
            names = "--idle",
            description = "Runs no jobs, but keeps a long poll waiting on each queue, each of another tenant.")
    boolean isIdle;

    @Option(names = "--first", description = "The number of the first queue.")
    int first;

    @Option(names = "--warmup")
    int warmUpSeconds = 20;

    @Option(names = "--seconds")
    int seconds = 10;

    private final ConcurrentHistogram delayMicros = new ConcurrentHistogram(TimeUnit.MINUTES.toMicros(10), 2);
    private final Set<Long> unreceived = ConcurrentHashMap.newKeySet();
    private final AtomicLong numbers = new AtomicLong();
    private final LongAdder finished = new LongAdder();
    private final LongAdder wrong = new LongAdder();
    private volatile boolean isSending = true;

    private interface Task {
        void run(BareSqsClient client) throws IOException;
    }

    public static void main(String[] arguments) {
        Runtime.getRuntime().halt(new CommandLine(new SqsLoadCommand()).execute(arguments));
    }

    /** Prints a line as it begins to measure, and one as it ends, so that its caller can read the server's CPU time. */
    @Override
    public Integer call() throws IOException, InterruptedException {
        if (isIdle) {
            startPolls();
        } else {
            startJobs();
        }
        Thread.sleep(Duration.ofSeconds(warmUpSeconds));
        System.out.println("begin");
        delayMicros.reset();
        long before = finished.sum();
        Thread.sleep(Duration.ofSeconds(seconds));
        long perSecond = (finished.sum() - before) / seconds;
        String figures = "\"perSecond\": %d, \"p50Ms\": %.1f, \"p99Ms\": %.1f"
                .formatted(
                        perSecond,
                        delayMicros.getValueAtPercentile(50) / 1000.0,
                        delayMicros.getValueAtPercentile(99) / 1000.0);
        System.out.println("end");
        isSending = false;
        Await.until("every job has come", Duration.ofSeconds(45), unreceived::isEmpty);
        System.out.printf("{%s, \"wrong\": %d}%n", figures, wrong.sum());
        return wrong.sum() == 0 ? 0 : 1;
    }

    private void startPolls() throws InterruptedException {
        var creators = new Semaphore(CREATORS);
        for (int i = first; i < first + queues; i++) {
            creators.acquire();
            int place = i - first;
            spawn(i, new AccessKey("idle" + i, "unchecked"), client -> {
                String queue = create(client, "jobs");
                creators.release();
                // The first waits differ, so that the polls are spread over time.
                for (int wait = 1 + place % 20; ; wait = 20) {
                    client.call("ReceiveMessage", "{" + queue + ",\"WaitTimeSeconds\":" + wait + "}")
                            .checked();
                    finished.increment();
                }
            });
        }
    }

    private void startJobs() throws IOException {
        for (int index = 0; index < queues; index++) {
            String queue;
            try (var client = new BareSqsClient(ports.getFirst(), KEY, null)) {
                queue = create(client, "jobs-" + ProcessHandle.current().pid() + "-" + index);
            }
            var room = new Semaphore(rate > 0 ? Integer.MAX_VALUE / 2 : 4 * batch * connections / queues);
            for (int i = 0; i < connections / queues; i++) {
                spawn(i + index, KEY, client -> send(client, queue, room));
                spawn(i + index, KEY, client -> work(client, queue, room));
            }
        }
    }

    /** Returns the field that names it. */
    private static String create(BareSqsClient client, String name) throws IOException {
        String request = "{\"QueueName\":\"" + name + "\",\"Attributes\":{\"VisibilityTimeout\":\"30\"}}";
        return "\"QueueUrl\":\""
                + client.call("CreateQueue", request)
                        .checked()
                        .values("QueueUrl")
                        .getFirst() + "\"";
    }

    private void spawn(int turn, AccessKey key, Task task) {
        Thread.startVirtualThread(() -> {
            try (var client = new BareSqsClient(ports.get(turn % ports.size()), key, null)) {
                task.run(client);
            } catch (IOException e) {
                System.err.println(e);
                Runtime.getRuntime().halt(1);
            }
        });
    }

    /** At a fixed rate, a job's delay counts from when it was due. */
    private void send(BareSqsClient client, String queue, Semaphore room) throws IOException {
        double gapNanos = rate == 0 ? 0 : 1e9 * batch * connections / rate;
        long dueNanos = System.nanoTime();
        while (isSending) {
            room.acquireUninterruptibly(batch);
            dueNanos = rate == 0
                    ? System.nanoTime()
                    : dueNanos + (long) (gapNanos * ThreadLocalRandom.current().nextExponential());
            while (dueNanos - System.nanoTime() > 0) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            List<String> bodies = new ArrayList<>();
            for (int i = 0; i < batch; i++) {
                long number = numbers.incrementAndGet();
                unreceived.add(number);
                bodies.add(bodyOf(number, dueNanos));
            }
            callForEach(client, "SendMessage", queue, "MessageBody", bodies);
        }
    }

    private String bodyOf(long number, long sentNanos) {
        return HexFormat.of().toHexDigits(number)
                + HexFormat.of().toHexDigits(sentNanos)
                + Character.toString('a' + (int) (number % 26)).repeat(bytes - HEAD_CHARS);
    }

    private void work(BareSqsClient client, String queue, Semaphore room) throws IOException {
        while (true) {
            var reply = client.call(
                            "ReceiveMessage",
                            "{" + queue + ",\"WaitTimeSeconds\":20,\"MaxNumberOfMessages\":" + batch + "}")
                    .checked();
            List<String> bodies = reply.values("Body");
            for (String body : bodies) {
                long number = HexFormat.fromHexDigitsToLong(body, 0, HEAD_CHARS / 2);
                long sentNanos = HexFormat.fromHexDigitsToLong(body, HEAD_CHARS / 2, HEAD_CHARS);
                delayMicros.recordValue((System.nanoTime() - sentNanos) / 1000);
                if (!unreceived.remove(number) || !body.equals(bodyOf(number, sentNanos))) {
                    wrong.increment();
                }
            }
            if (!bodies.isEmpty()) {
                callForEach(client, "DeleteMessage", queue, "ReceiptHandle", reply.values("ReceiptHandle"));
                finished.add(bodies.size());
                room.release(bodies.size());
            }
        }
    }

    private void callForEach(BareSqsClient client, String action, String queue, String field, List<String> values)
            throws IOException {
        if (batch == 1) {
            client.call(action, "{" + queue + ",\"" + field + "\":\"" + values.getFirst() + "\"}")
                    .checked();
            return;
        }
        String entries = IntStream.range(0, values.size())
                .mapToObj(i -> "{\"Id\":\"" + i + "\",\"" + field + "\":\"" + values.get(i) + "\"}")
                .collect(Collectors.joining(","));
        var reply = client.call(action + "Batch", "{" + queue + ",\"Entries\":[" + entries + "]}")
                .checked();
        wrong.add(reply.values("Code").size());
    }
}
