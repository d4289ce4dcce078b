package quire.system.recorder;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import quire.system.Processes;
import quire.system.history.Event.CommittedRead;

/** A {@code read_committed} librdkafka consumer, in a process of its own, that follows the transactions in all of a topic's partitions. */
record LibrdkafkaReader(RecordingSession session, List<TopicPartition> partitions) {
    private static final String NAME = "librdkafka-tail";

    void start() {
        List<String> command = new ArrayList<>(List.of(
                LibrdkafkaWriter.PYTHON,
                "-c",
                LibrdkafkaWriter.script("librdkafka-reader.py"),
                partitions.getFirst().topic(),
                "" + partitions.size(),
                "bootstrap.servers=" + session.bootstrap));
        command.addAll(LibrdkafkaWriter.PUBLISHED_TIMEOUTS);
        Process process = Processes.start(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT));
        session.spawn(NAME, () -> {
            process.inputReader().lines().forEach(this::record);
            if (session.isRunning()) {
                session.history.mishap(NAME + " died");
            }
        });
        session.spawn(NAME + "-ender", () -> {
            session.every(Duration.ofMillis(200), () -> {});
            // Unlike the process's own method, this leaves its last lines to be read.
            process.toHandle().destroyForcibly();
        });
    }

    private void record(String line) {
        String[] words = line.split(" ", 3);
        session.history.add(new CommittedRead(
                session.now(),
                NAME,
                session.nameOf(partitions.get(Integer.parseInt(words[0]))),
                List.of(TransactionalLoad.partAt(Long.parseLong(words[1]), words[2]))));
    }
}
