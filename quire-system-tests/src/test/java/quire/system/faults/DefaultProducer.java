package quire.system.faults;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import quire.security.ClientLogin;
import quire.system.Distribution;
import quire.system.Processes;

/**
 * A stock producer that is told where the cluster is and how to log in, and whose application never sends a message
 * again. One that is a process reads lines of {@code TOPIC VALUE}, prints each value that is acknowledged, and exits if
 * one fails.
 */
final class DefaultProducer {
    private static final Path SCRIPTS =
            Distribution.checkout().resolve("quire-system-tests/src/test/resources/clients");

    private final String name;
    private final List<String> sent = new CopyOnWriteArrayList<>();
    private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    private BiConsumer<String, String> client = (_, _) -> {};

    private DefaultProducer(String name) {
        this.name = name;
    }

    static Map<String, Object> javaSettings(String bootstrap, @Nullable ClientLogin login) {
        Map<String, Object> settings = new HashMap<>(login == null ? Map.of() : login.forJava());
        settings.put("bootstrap.servers", bootstrap);
        return settings;
    }

    static DefaultProducer java(String bootstrap, @Nullable ClientLogin login) {
        var producer = new DefaultProducer("Java");
        var kafka = new KafkaProducer<>(javaSettings(bootstrap, login), new StringSerializer(), new StringSerializer());
        producer.client = (topic, value) -> kafka.send(new ProducerRecord<>(topic, value), (_, failure) -> {
            if (failure == null) {
                producer.acknowledged.add(value);
            } else {
                System.err.println(value + " failed: " + failure);
            }
        });
        return producer;
    }

    static DefaultProducer librdkafka(String name, String bootstrap, @Nullable ClientLogin login, String... settings) {
        List<String> command = new ArrayList<>(
                List.of("/usr/bin/python3", SCRIPTS + "/defaults.py", "bootstrap.servers=" + bootstrap));
        command.addAll(List.of(settings));
        if (login != null) {
            login.forLibrdkafka().forEach((key, value) -> command.add(key + "=" + value));
        }
        return process(name, command);
    }

    static DefaultProducer kafkajs(String bootstrap, @Nullable ClientLogin login) {
        String modules = "NODE_PATH=" + Distribution.checkout().resolve(".tools/node_modules");
        List<String> command = new ArrayList<>(List.of("env", modules, "node", SCRIPTS + "/defaults.js", bootstrap));
        if (login != null) {
            command.addAll(List.of(String.valueOf(login.authorities()), login.name(), login.password()));
        }
        return process("kafkajs", command);
    }

    private static DefaultProducer process(String name, List<String> command) {
        var producer = new DefaultProducer(name);
        Process process = Processes.start(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT));
        var input = new PrintStream(process.getOutputStream(), true);
        producer.client = (topic, value) -> input.println(topic + " " + value);
        Thread.ofPlatform().daemon().start(() -> {
            try (var output = process.inputReader()) {
                output.lines().forEach(producer.acknowledged::add);
            } catch (IOException e) {
                System.err.println(name + " can't be heard: " + e);
            }
        });
        return producer;
    }

    /** Returns the message, which is unique. */
    synchronized String send(String topic) {
        String value = name + ":" + topic + ":" + sent.size();
        sent.add(value);
        client.accept(topic, value);
        return value;
    }

    List<String> sent() {
        return List.copyOf(sent);
    }

    boolean hasAcknowledged(List<String> values) {
        return acknowledged.containsAll(values);
    }

    @Override
    public String toString() {
        return name;
    }
}
