import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Each transaction has a message of 1 KB for each of its partitions. Prints transactions a second, by width, as JSON. */
public class BackToBack {
    static final String TOPIC = "ledger";
    static final String ID = "measured";
    static final List<Integer> WIDTHS = List.of(1, 8, 64);
    static final int ROUNDS = 3;
    static final int THREADS = 32;
    static final byte[] MESSAGE = new byte[1000];
    static final String BOOTSTRAP = System.getProperty("bootstrap");
    static final String[] PIDS = System.getProperty("pids").split(",");

    public static void main(String[] arguments) throws Exception {
        try (Admin admin = admin(); var producer = producer(ID)) {
            admin.createTopics(List.of(new NewTopic(TOPIC, WIDTHS.getLast(), (short) 3))).all().get();
            double warmup = Integer.getInteger("warmup") / 2.0 / WIDTHS.size();
            // One producer alone would take minutes to have the nodes' code compiled.
            inParallel(thread -> {
                try (var another = producer("warming-" + thread)) {
                    WIDTHS.forEach(width -> rate(another, width, warmup));
                }
            });
            WIDTHS.forEach(width -> rate(producer, width, warmup));

            Map<Integer, List<Long>> rates = new TreeMap<>();
            for (int round = 0; round < ROUNDS; round++) {
                for (int width : WIDTHS) {
                    rates.computeIfAbsent(width, _ -> new ArrayList<>()).add(rate(producer, width, Integer.getInteger("seconds")));
                }
            }
            List<String> figures = new ArrayList<>();
            rates.forEach((width, each) -> figures.add("\"%d\": %s".formatted(width, each)));
            if (Integer.getInteger("kill") > 0) {
                figures.add(failover(admin, producer));
            }
            System.out.println("{" + String.join(", ", figures) + "}");
        }
    }

    static long rate(KafkaProducer<byte[], byte[]> producer, int width, double seconds) {
        long start = System.nanoTime();
        long count = 0;
        for (; System.nanoTime() - start < seconds * 1e9; count++) {
            transact(producer, width);
        }
        return Math.round(count * 1e9 / (System.nanoTime() - start));
    }

    static void transact(KafkaProducer<byte[], byte[]> producer, int width) {
        producer.beginTransaction();
        for (int partition = 0; partition < width; partition++) {
            producer.send(new ProducerRecord<>(TOPIC, partition, null, MESSAGE));
        }
        producer.commitTransaction();
    }

    /** From the kill until ten more transactions have committed. */
    static String failover(Admin admin, KafkaProducer<byte[], byte[]> producer) throws Exception {
        int coordinator = admin.describeTransactions(List.of(ID)).description(ID).get().coordinatorId();
        String[] address = BOOTSTRAP.split(",")[coordinator - 1].split(":");
        inParallel(thread -> {
            try (var socket = new Socket(address[0], Integer.parseInt(address[1]))) {
                for (int tried = 0, taken = 0; taken * THREADS < Integer.getInteger("kill"); tried++) {
                    taken += takes(socket, "idle-" + thread + "-" + tried) ? 1 : 0;
                }
            }
        });
        int ids = admin.listTransactions().allByBrokerId().get().get(coordinator).size();
        transact(producer, 8);
        long start = System.nanoTime();
        ProcessHandle.of(Long.parseLong(PIDS[coordinator - 1])).orElseThrow().destroyForcibly();
        IntStream.range(0, 10).forEach(_ -> transact(producer, 8));
        return "\"idsOfCoordinator\": %d, \"pauseMs\": %d".formatted(ids, (System.nanoTime() - start) / 1_000_000);
    }

    /** Whether that node coordinates the id. A producer for each would take too long to start. */
    static boolean takes(Socket node, String id) throws IOException {
        var request = new InitProducerIdRequest.Builder(new InitProducerIdRequestData().setTransactionalId(id).setTransactionTimeoutMs(60_000))
                .build((short) 4);
        var header = new RequestHeader(request.apiKey(), request.version(), "idle", 0);
        ByteBuffer body = request.serializeWithHeader(header);
        node.getOutputStream().write(ByteBuffer.allocate(4 + body.remaining()).putInt(body.remaining()).put(body).array());
        var in = new DataInputStream(node.getInputStream());
        return ((InitProducerIdResponse) AbstractResponse.parseResponse(ByteBuffer.wrap(in.readNBytes(in.readInt())), header)).error() == Errors.NONE;
    }

    interface Task {
        void run(int thread) throws Exception;
    }

    static void inParallel(Task task) throws Exception {
        try (var threads = Executors.newFixedThreadPool(THREADS)) {
            var results = IntStream.range(0, THREADS).mapToObj(thread -> threads.submit(() -> {
                task.run(thread);
                return thread;
            })).toList();
            for (var result : results) {
                result.get();
            }
        }
    }

    static Admin admin() {
        return Admin.create(Map.of("bootstrap.servers", BOOTSTRAP));
    }

    static KafkaProducer<byte[], byte[]> producer(String id) {
        var producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", BOOTSTRAP, "transactional.id", id), new ByteArraySerializer(), new ByteArraySerializer());
        producer.initTransactions();
        return producer;
    }
}
