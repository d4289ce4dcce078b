package shop;

import static shop.Tenant.*;

import java.util.*;
import java.util.concurrent.*;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.*;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApplicationRecoverableException;
import org.apache.kafka.common.errors.*;
import org.apache.kafka.common.quota.*;
import org.apache.kafka.common.resource.*;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Applications that need only kafka-clients. The argument names a method. */
public class Clients {
    static Tenant me;

    public static void main(String[] args) {
        exitAfter(() -> {
            me = Tenant.from("MY_LOGIN");
            Clients.class.getDeclaredMethod(args[0]).invoke(null);
        });
    }

    static void plainNames() throws Exception {
        String orders = me.create("orders", 3);
        for (String round : List.of("first", "resumed")) {
            me.send(orders, numbered(round, 50));
            try (var consumer = me.consumer("group.id", "billing")) {
                consumer.subscribe(List.of(orders));
                same(numbered(round, 50), take(consumer, 50), round);
                consumer.commitSync();
            }
        }
        try (var admin = me.admin()) {
            check(admin.listTopics().names().get().contains(orders), "the topic isn't listed");
            check(admin.listGroups().all().get().stream().anyMatch(g -> g.groupId().equals("billing")), "the group isn't listed");
        }
    }

    static void dottedNames() throws Exception {
        me.send(me.create("prod.payments.eu", 1), List.of("eu"));
        me.send(me.create("prod.payments.us", 1), List.of("us"));
        String pattern = "prod\\.payments\\..*";
        try (var classic = me.consumer("group.id", "com.example.ledger");
                var modern = me.consumer("group.id", "com.example.audit", "group.protocol", "consumer")) {
            classic.subscribe(Pattern.compile(pattern));
            same(List.of("eu", "us"), take(classic, 2), "the client's pattern");
            modern.subscribe(new SubscriptionPattern("^" + pattern));
            same(List.of("eu", "us"), take(modern, 2), "the broker's pattern");
        }
    }

    static void twoTenants() throws Exception {
        var customers = Map.of("mine", me, "theirs", Tenant.from("OTHER_LOGIN"));
        for (var customer : customers.entrySet()) {
            customer.getValue().create(new NewTopic("invoices", Optional.of(1), Optional.empty()));
            customer.getValue().send("invoices", numbered(customer.getKey(), 5));
        }
        for (var customer : customers.entrySet()) {
            try (var consumer = customer.getValue().consumer("group.id", "accounts")) {
                consumer.subscribe(List.of("invoices"));
                same(numbered(customer.getKey(), 5), take(consumer, 5), "invoices");
                consumer.commitSync();
            }
        }
    }

    static void oneReplica() throws Exception {
        String topic = me.create(new NewTopic("quickstart-events", 1, (short) 1));
        me.send(topic, List.of("hello"));
        same(List.of("hello"), me.values(topic), "messages");
    }

    static void topicSettings() throws Exception {
        var wanted = new TreeMap<>(Map.of("retention.ms", "-1", "retention.bytes", "1000000000", "cleanup.policy", "delete",
                "segment.bytes", "52428800", "segment.ms", "600000", "max.message.bytes", "2097164", "compression.type", "producer",
                "delete.retention.ms", "86400000", "min.insync.replicas", "2", "message.timestamp.type", "CreateTime"));
        List<String> problems = new ArrayList<>();
        try (var admin = me.admin()) {
            var topic = new ConfigResource(ConfigResource.Type.TOPIC, me.create("tuned", 1));
            for (var setting : wanted.entrySet()) {
                if (refused(ApiException.class, () -> set(admin, topic, setting.getKey(), setting.getValue()))) problems.add(setting.toString());
            }
            same(List.of(), problems, "refused settings");
            await("the settings to be read back", () -> {
                var config = admin.describeConfigs(List.of(topic)).all().get().get(topic);
                return wanted.keySet().stream().allMatch(key -> config.get(key) != null && wanted.get(key).equals(config.get(key).value()));
            });
        }
    }

    static void set(Admin admin, ConfigResource resource, String key, String value) throws Exception {
        var change = new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    }

    static void appendTime() throws Exception {
        String topic = me.create("sensor-readings", 1, Map.of("message.timestamp.type", "LogAppendTime"));
        long before = System.currentTimeMillis();
        try (var producer = me.producer()) {
            producer.send(new ProducerRecord<>(topic, 0, before - 3_600_000, "sensor", "with a slow clock")).get();
        }
        check(me.records(topic).getFirst().timestamp() >= before - 1000, "the message kept its producer's time");
    }

    static void transactions() throws Exception {
        var topics = List.of(me.create("debits", 2), me.create("credits", 2));
        try (var producer = me.producer("transactional.id", "transfers")) {
            producer.initTransactions();
            for (String transfer : List.of("first", "aborted", "second")) {
                producer.beginTransaction();
                for (String topic : topics) producer.send(new ProducerRecord<>(topic, transfer, transfer)).get();
                check(!me.values(topics.getFirst()).contains(transfer), "an open transaction was shown");
                if (transfer.equals("aborted")) producer.abortTransaction();
                else producer.commitTransaction();
            }
        }
        for (String topic : topics) {
            await("the commit", () -> me.values(topic).contains("second"));
            same(List.of("first", "second"), me.values(topic), topic);
        }
    }

    /** An instance hangs in its second transaction. Its successor fences it, and nothing is lost or doubled. */
    static void exactlyOnce() throws Exception {
        String in = me.create("carts", 1), out = me.create("checkouts", 2);
        me.send(in, numbered("cart", 100));
        var zombie = me.producer("transactional.id", "checkout-0");
        for (var producer : List.of(zombie, me.producer("transactional.id", "checkout-0", "client.id", "successor"))) {
            producer.initTransactions();
            try (var consumer = me.consumer("group.id", "checkout", "isolation.level", "read_committed", "max.poll.records", 10)) {
                consumer.subscribe(List.of(in));
                await("the carts", () -> {
                    var carts = consumer.poll(POLL);
                    if (carts.isEmpty()) return false;
                    long position = consumer.position(new TopicPartition(in, 0));
                    producer.beginTransaction();
                    carts.forEach(r -> producer.send(new ProducerRecord<>(out, r.key(), r.value().toUpperCase())));
                    producer.sendOffsetsToTransaction(carts.nextOffsets(), consumer.groupMetadata());
                    producer.flush();
                    if (producer == zombie && position > 10) return true;
                    producer.commitTransaction();
                    return position == 100;
                });
            }
        }
        check(refused(ApplicationRecoverableException.class, zombie::commitTransaction), "the old instance wasn't fenced");
        await("the last commit", () -> me.values(out).size() >= 100);
        same(numbered("CART", 100), me.values(out), "checkouts");
    }

    /** What a schema registry does with its store. Compaction must override retention.ms. */
    static void schemaStore() throws Exception {
        String topic = me.create("_schemas", 1, Map.of("cleanup.policy", "compact", "retention.ms", "1000"));
        try (var admin = me.admin(); var producer = me.producer()) {
            var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
            same("compact", admin.describeConfigs(List.of(resource)).all().get().get(resource).get("cleanup.policy").value(), "policy");
            for (String[] write : new String[][] {{"order", "v1"}, {"user", "v1"}, {"old", "v1"}, {"order", "v2"}, {"old", null}}) {
                producer.send(new ProducerRecord<>(topic, write[0], write[1])).get();
            }
        }
        Thread.sleep(15_000);
        same(Map.of("order", "v2", "user", "v1"), me.table(topic), "schemas");
    }

    static void compaction() throws Exception {
        String topic = me.create("profiles", 1, Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1000", "segment.ms", "1000"));
        me.send(topic, numbered("version", 1000));
        try (var producer = me.producer()) {
            await("old versions to go", () -> {
                producer.send(new ProducerRecord<>(topic, "tick", "so that Kafka closes a segment")).get();
                return me.records(topic).stream().filter(r -> !r.key().equals("tick")).count() <= 10;
            });
        }
        var kept = me.records(topic).stream().filter(r -> !r.key().equals("tick")).toList();
        same(numbered("version", 1000).subList(990, 1000), kept.stream().map(ConsumerRecord::value).toList(), "last versions");
        same(990L, kept.getFirst().offset(), "the first survivor's offset");
    }

    static void largeMessage() throws Exception {
        String topic = me.create("documents", 1, Map.of("max.message.bytes", "8388608"));
        byte[] noise = new byte[3_750_000];
        new Random(1).nextBytes(noise);
        String document = Base64.getEncoder().encodeToString(noise);
        try (var producer = me.producer("max.request.size", 8388608)) {
            producer.send(new ProducerRecord<>(topic, document)).get();
        }
        same(List.of(document), me.values(topic), "the 5 MB message");
    }

    static KafkaShareConsumer<String, String> worker(String topic, String group) {
        var worker = new KafkaShareConsumer<>(me.settings("group.id", group, "share.acknowledgement.mode", "explicit",
                "max.poll.records", 1), new StringDeserializer(), new StringDeserializer());
        worker.subscribe(List.of(topic));
        return worker;
    }

    static void startAtEarliest(String group) throws Exception {
        try (var admin = me.admin()) {
            set(admin, new ConfigResource(ConfigResource.Type.GROUP, group), "share.auto.offset.reset", "earliest");
        }
    }

    /** Six workers on one partition. Jobs keep coming until each has had one. */
    static void workQueue() throws Exception {
        String jobs = me.create("jobs", 1);
        startAtEarliest("workers");
        Queue<String> done = new ConcurrentLinkedQueue<>();
        Set<Thread> busy = ConcurrentHashMap.newKeySet();
        for (int i = 0; i < 6; i++) {
            Thread.ofPlatform().start(() -> exitAfter(() -> {
                var worker = worker(jobs, "workers");
                while (true) {
                    for (var job : worker.poll(POLL)) {
                        Thread.sleep(300);
                        worker.acknowledge(job);
                        busy.add(Thread.currentThread());
                        done.add(job.value());
                    }
                }
            }));
        }
        List<String> sent = new ArrayList<>();
        try (var producer = me.producer()) {
            await("all six workers to get a job", () -> {
                sent.add("job-%04d".formatted(sent.size()));
                producer.send(new ProducerRecord<>(jobs, sent.getLast())).get();
                return busy.size() == 6 && sent.size() >= 60;
            });
        }
        await("all jobs to be done", () -> done.size() >= sent.size());
        same(sent, done.stream().sorted().toList(), "jobs done");
    }

    static void redelivery() throws Exception {
        String emails = me.create("emails", 1);
        startAtEarliest("mailers");
        me.send(emails, List.of("flaky", "good", "poison"));
        List<String> seen = new ArrayList<>();
        try (var worker = worker(emails, "mailers")) {
            int[] pollsAfterwards = {0};
            await("the third try", () -> {
                for (var email : worker.poll(POLL)) {
                    int attempt = email.deliveryCount().orElseThrow();
                    seen.add(email.value() + attempt);
                    worker.acknowledge(email, email.value().equals("poison") ? AcknowledgeType.REJECT
                            : email.value().equals("flaky") && attempt < 3 ? AcknowledgeType.RELEASE : AcknowledgeType.ACCEPT);
                }
                return seen.contains("flaky3") && ++pollsAfterwards[0] > 8;
            });
        }
        same(List.of("flaky1", "flaky2", "flaky3", "good1", "poison1"), seen.stream().sorted().toList(), "deliveries");
    }

    static void lagAndSize() throws Exception {
        var partition = new TopicPartition(me.create("shipments", 1), 0);
        me.send(partition.topic(), numbered("parcel", 100));
        try (var consumer = me.consumer("group.id", "couriers"); var admin = me.admin()) {
            consumer.assign(List.of(partition));
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(40)));
            long committed = admin.listConsumerGroupOffsets("couriers").partitionsToOffsetAndMetadata().get().get(partition).offset();
            same(60L, admin.listOffsets(Map.of(partition, OffsetSpec.latest())).all().get().get(partition).offset() - committed, "lag");
            var brokers = admin.describeCluster().nodes().get().stream().map(n -> n.id()).toList();
            check(admin.describeLogDirs(brokers).allDescriptions().get().values().stream().flatMap(dirs -> dirs.values().stream())
                    .map(dir -> dir.replicaInfos().get(partition)).anyMatch(r -> r != null && r.size() > 1000), "no size is reported");
        }
    }

    static void replay() throws Exception {
        var partition = new TopicPartition(me.create("clicks", 1), 0);
        me.send(partition.topic(), numbered("before", 20));
        Thread.sleep(20);
        long incident = System.currentTimeMillis();
        me.send(partition.topic(), numbered("after", 20));
        try (var admin = me.admin(); var consumer = me.consumer("group.id", "analytics")) {
            long offset = admin.listOffsets(Map.of(partition, OffsetSpec.forTimestamp(incident))).all().get().get(partition).offset();
            admin.alterConsumerGroupOffsets("analytics", Map.of(partition, new OffsetAndMetadata(offset))).all().get();
            consumer.subscribe(List.of(partition.topic()));
            same(numbered("after", 20), take(consumer, 20), "the replay");
        }
    }

    /** Web consoles and Kafka Streams ask for a broker's settings. */
    static void brokerSettings() throws Exception {
        try (var admin = me.admin()) {
            var broker = new ConfigResource(ConfigResource.Type.BROKER, admin.describeCluster().controller().get().idString());
            check(admin.describeConfigs(List.of(broker)).all().get().get(broker).get("message.max.bytes") != null, "no message.max.bytes");
        }
    }

    static void myQuota() throws Exception {
        try (var admin = me.admin()) {
            var mine = ClientQuotaFilter.contains(List.of(ClientQuotaFilterComponent.ofEntity(ClientQuotaEntity.USER, "acme")));
            var quotas = admin.describeClientQuotas(mine).entities().get().values();
            same(List.of(30_000_000.0), quotas.stream().map(q -> q.get("producer_byte_rate")).toList(), "the quota that the operator set");
        }
    }

    static Tenant setPassword(String user, String password) throws Exception {
        try (var admin = me.admin()) {
            var scram = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
            admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(user, scram, password))).all().get();
        }
        Tenant application = me.as(user, password);
        await("the new password to work", () -> logsIn(application));
        return application;
    }

    static boolean logsIn(Tenant application) throws Exception {
        try (var admin = application.admin()) {
            return !refused(AuthenticationException.class, () -> admin.listTopics().names().get());
        }
    }

    static void rotatePassword() throws Exception {
        Tenant old = setPassword("acme.shop", UUID.randomUUID().toString());
        setPassword("acme.shop", UUID.randomUUID().toString());
        await("the old password to stop working", () -> !logsIn(old));
    }

    static void readOnlyLogin() throws Exception {
        String sales = me.create("sales", 1), salaries = me.create("salaries", 1);
        me.send(sales, List.of("sale"));
        var read = new AccessControlEntry("User:acme.reports", "*", AclOperation.READ, AclPermissionType.ALLOW);
        try (var admin = me.admin()) {
            admin.createAcls(List.of(new AclBinding(new ResourcePattern(ResourceType.TOPIC, sales, PatternType.LITERAL), read),
                    new AclBinding(new ResourcePattern(ResourceType.GROUP, "reports", PatternType.LITERAL), read))).all().get();
        }
        Tenant reports = setPassword("acme.reports", UUID.randomUUID().toString());
        Thread.sleep(1000);
        try (var consumer = reports.consumer("group.id", "reports")) {
            consumer.subscribe(List.of(sales));
            same(List.of("sale"), take(consumer, 1), "what the reader read");
            consumer.commitSync();
        }
        check(refused(AuthorizationException.class, () -> reports.send(sales, List.of("by mistake"))), "the reader could write");
        check(refused(AuthorizationException.class, () -> reports.values(salaries)), "the reader could read another topic");
        try (var admin = reports.admin()) {
            check(refused(AuthorizationException.class, () -> admin.deleteTopics(List.of(sales)).all().get()), "the reader could delete");
        }
        same(List.of("sale"), me.values(sales), "sales");
    }
}
