package quire.system.faults;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import quire.system.Processes;
import quire.system.recorder.LibrdkafkaWriter;

/** What some faults need from the machine. */
enum Equipment {
    NETWORK("root, iproute2 and nftables, for network namespaces"),
    OWN_DISKS("root, loop devices and mkfs.ext4, to give each node a file system"),
    FLUSH_HOOK("Linux and a C compiler, to hook the nodes' flushes"),
    LIBRDKAFKA("Python's confluent-kafka, which bin/install-clients installs"),
    BUCKET("--bucket"),
    MACHINES("--nodes-per-machine");

    final String requirement;

    Equipment(String requirement) {
        this.requirement = requirement;
    }

    static Set<Equipment> available(boolean sandboxed) {
        Set<Equipment> found = new HashSet<>();
        if (sandboxed && Stream.of("ip", "nft", "nsenter").allMatch(Processes::isInstalled)) {
            found.add(NETWORK);
        }
        if (sandboxed
                && Stream.of("mkfs.ext4", "fallocate").allMatch(Processes::isInstalled)
                && Files.isWritable(Path.of("/dev/loop-control"))) {
            found.add(OWN_DISKS);
        }
        if (System.getProperty("os.name").equals("Linux") && Processes.isInstalled("cc")) {
            found.add(FLUSH_HOOK);
        }
        if (LibrdkafkaWriter.isInstalled()) {
            found.add(LIBRDKAFKA);
        }
        return found;
    }
}
