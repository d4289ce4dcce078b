import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.LongDeserializer;
import org.apache.kafka.common.serialization.LongSerializer;

/*
 * FLEET-DIR TENANTS: each of the last so many tenants gets Java's producer, and its consumer in a group, with a login and the
 * settings of docs/use/clients.md. The groups take turns in the two protocols.
 *
 * Once every tenant has read a message, it prints each second's longest wait of a write, a read and a commit, in ms, and whose
 * each was. A read's wait begins with its write. When its input ends, it exits with 0 if each message was read once and in order.
 */

static final int PARTITIONS = 3;
static final Duration BETWEEN_WRITES = Duration.ofMillis(200);
static final Duration BETWEEN_COMMITS = Duration.ofSeconds(5);
static final Duration LAST_READ = Duration.ofSeconds(30);

static volatile boolean isWriting = true;
static volatile boolean isAnyWrong;

static long millis() {
    return System.nanoTime() / 1_000_000;
}

static void complain(String tenant, Object what) {
    isAnyWrong = true;
    System.err.println("stock tenant " + tenant + ": " + what);
}

static class Waits {
    final ConcurrentSkipListMap<Long, Long> beganById = new ConcurrentSkipListMap<>();
    final AtomicLong longestEnded = new AtomicLong();

    void begin(long id) {
        beganById.put(id, millis());
    }

    void end(long id) {
        if (beganById.remove(id) instanceof Long began) {
            longestEnded.accumulateAndGet(millis() - began, Math::max);
        }
    }

    /** Of those that go on, or have ended since the last call. */
    long takeLongest() {
        var oldest = beganById.firstEntry();
        return Math.max(longestEnded.getAndSet(0), oldest == null ? 0 : millis() - oldest.getValue());
    }
}

static class Tenant {
    final Waits writes = new Waits(), reads = new Waits(), commits = new Waits();
    final CountDownLatch firstCommit = new CountDownLatch(1);
    final Map<String, Object> common = new HashMap<>();
    final String name, topic;

    Tenant(Path fleet, String[] login) throws IOException {
        name = login[0];
        topic = name + ".stock";
        common.put("bootstrap.servers", Files.readAllLines(fleet.resolve("nodes")));
        common.put("client.id", name);
        common.put("security.protocol", "SASL_SSL");
        common.put("ssl.truststore.type", "PEM");
        common.put("ssl.truststore.location", fleet.resolve("security/ca.pem").toString());
        common.put("sasl.mechanism", "SCRAM-SHA-256");
        common.put("sasl.jaas.config",
                "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";".formatted(name, login[1]));
        common.put("request.timeout.ms", 3000);
        common.put("socket.connection.setup.timeout.ms", 2000);
        common.put("socket.connection.setup.timeout.max.ms", 3000);
    }

    Map<String, Object> with(Map<String, Object> more) {
        var all = new HashMap<>(common);
        all.putAll(more);
        return all;
    }

    void createTopic() throws Exception {
        try (var admin = Admin.create(with(Map.of("request.timeout.ms", 30_000)))) {
            admin.createTopics(List.of(new NewTopic(topic, PARTITIONS, (short) 3))).all().get();
        }
    }

    void write() throws InterruptedException {
        try (var producer = new KafkaProducer<>(common, new LongSerializer(), new LongSerializer())) {
            for (long next = 0; isWriting; next++, Thread.sleep(BETWEEN_WRITES)) {
                long id = next;
                writes.begin(id);
                reads.begin(id);
                producer.send(new ProducerRecord<>(topic, (int) (id % PARTITIONS), id, id), (stored, failure) -> {
                    writes.end(id);
                    if (failure != null || stored.offset() != id / PARTITIONS) {
                        complain(name, "message %d got %s".formatted(id, failure == null ? stored : failure));
                    }
                });
            }
        }
    }

    void read(String protocol) {
        var settings = with(Map.of(
                "group.id", topic, "group.protocol", protocol, "auto.offset.reset", "earliest", "enable.auto.commit", false));
        var consumer = new KafkaConsumer<>(settings, new LongDeserializer(), new LongDeserializer());
        consumer.subscribe(List.of(topic));
        var next = new HashMap<TopicPartition, OffsetAndMetadata>();
        for (long commitAt = millis(); ; ) {
            for (var message : consumer.poll(BETWEEN_COMMITS)) {
                var before = next.put(new TopicPartition(topic, message.partition()), new OffsetAndMetadata(message.offset() + 1));
                if (message.offset() != (before == null ? 0 : before.offset()) || message.offset() != message.value() / PARTITIONS) {
                    complain(name, "read %s after %s".formatted(message, before));
                }
                reads.end(message.value());
            }
            if (millis() > commitAt && !next.isEmpty()) {
                commits.begin(0);
                consumer.commitSync(next);
                commits.end(0);
                firstCommit.countDown();
                commitAt = millis() + BETWEEN_COMMITS.toMillis();
            }
        }
    }

    Thread spawn(Callable<?> work) {
        return Thread.ofPlatform().daemon().start(() -> {
            try {
                work.call();
            } catch (Exception failure) {
                complain(name, failure);
                firstCommit.countDown();
            }
        });
    }
}

static String longest(List<Tenant> tenants, Function<Tenant, Waits> kind) {
    var worst = tenants.stream()
            .map(tenant -> Map.entry(tenant.name, kind.apply(tenant).takeLongest()))
            .max(Map.Entry.comparingByValue())
            .orElseThrow();
    return worst.getValue() + " " + worst.getKey();
}

void main(String[] arguments) throws Exception {
    Path fleet = Path.of(arguments[0]).toAbsolutePath();
    var tenants = new ArrayList<Tenant>();
    var writers = new ArrayList<Thread>();
    for (String line : Files.readAllLines(fleet.resolve("passwords")).reversed().subList(0, Integer.parseInt(arguments[1]))) {
        var tenant = new Tenant(fleet, line.split(","));
        String protocol = tenants.size() % 2 == 0 ? "classic" : "consumer";
        tenant.createTopic();
        tenants.add(tenant);
        writers.add(tenant.spawn(() -> { tenant.write(); return null; }));
        tenant.spawn(() -> { tenant.read(protocol); return null; });
    }
    for (Tenant tenant : tenants) {
        tenant.firstCommit.await();
    }
    for (Thread input = Thread.ofPlatform().start(IO::readln); !input.join(Duration.ofSeconds(1)); ) {
        IO.println(String.join(
                " ", longest(tenants, each -> each.writes), longest(tenants, each -> each.reads), longest(tenants, each -> each.commits)));
    }
    isWriting = false;
    for (Thread writer : writers) {
        writer.join();
    }
    long deadline = millis() + LAST_READ.toMillis();
    for (Tenant tenant : tenants) {
        while (!tenant.reads.beganById.isEmpty() && millis() < deadline) {
            Thread.sleep(BETWEEN_WRITES);
        }
        if (!tenant.reads.beganById.isEmpty()) {
            complain(tenant.name, "never read " + tenant.reads.beganById.keySet());
        }
    }
    System.exit(isAnyWrong ? 1 : 0);
}
