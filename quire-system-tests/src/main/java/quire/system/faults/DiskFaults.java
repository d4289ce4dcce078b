package quire.system.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import quire.system.Await;
import quire.system.Directories;
import quire.system.NodeProcess;

/** Disks that are old, empty, damaged, full, slow or without power. */
final class DiskFaults {
    private static final List<Duration> FLUSH_DELAYS =
            List.of(Duration.ofMillis(300), Duration.ofSeconds(2), Duration.ofMinutes(1));

    private DiskFaults() {}

    /** A clean copy, from a node that was stopped for it. */
    static void oldDisk(Strike strike) {
        strike.victim.kill();
        copyDisk(strike);
        strike.victim.restart();
        strike.outlast();
        strike.victim.kill();
        restoreDisk(strike);
        strike.victim.start();
    }

    static void oldDiskCopiedLive(Strike strike) {
        copyDiskAndLetItAge(strike);
        strike.victim.kill();
        restoreDisk(strike);
        strike.victim.start();
    }

    static void oldDiskStartsFirst(Strike strike) {
        copyDiskAndLetItAge(strike);
        strike.cluster.killAll();
        restoreDisk(strike);
        startVictimFirst(strike);
    }

    static void emptyDisk(Strike strike) {
        strike.victim.kill();
        Directories.delete(strike.victim.data());
        strike.victim.start();
    }

    static void emptyDiskStartsFirst(Strike strike) {
        strike.cluster.killAll();
        Directories.delete(strike.victim.data());
        startVictimFirst(strike);
    }

    static void flippedBytes(Strike strike) throws IOException {
        strike.victim.kill();
        strike.log(DiskDamage.flipBytes(strike.victim.data(), strike.random));
        strike.victim.start();
    }

    static void flippedBytesWhileRunning(Strike strike) throws IOException {
        strike.log(DiskDamage.flipBytes(strike.victim.data(), strike.random));
        strike.sleepBetween(5000, 6000);
    }

    static void truncatedFiles(Strike strike) throws IOException {
        strike.victim.kill();
        strike.log(DiskDamage.truncate(strike.victim.data(), strike.random));
        strike.victim.start();
    }

    /** Something else takes the free space, and goes on taking whatever the node frees. */
    static void fullDisk(Strike strike) {
        LoopDisk disk = strike.testbed.disk(strike.victim);
        for (int second = 0; second < Strike.BEYOND_THE_LIMIT.toSeconds() + 3; second++) {
            disk.fill();
            Await.sleep(Duration.ofSeconds(1));
        }
        disk.free();
    }

    static void slowDisk(Strike strike) throws IOException {
        Duration delay = FLUSH_DELAYS.get(strike.random.nextInt(FLUSH_DELAYS.size()));
        strike.log(List.of("each flush takes " + delay.toMillis() + " ms"));
        strike.testbed.flushHook().delay(strike.victim, delay);
        Await.sleep(Strike.BEYOND_THE_LIMIT);
        strike.testbed.flushHook().restore(strike.victim);
    }

    /** A node may exit when its disk fails, so this restarts it as a supervisor would. */
    static void failedFlush(Strike strike) throws IOException {
        strike.testbed.flushHook().fail(strike.victim);
        strike.sleepBetween(500, 1000);
        strike.outlast();
        strike.testbed.flushHook().restore(strike.victim);
        strike.sleepBetween(1000, 2000);
        strike.cluster.startStopped();
    }

    /** No read from its store succeeds, first while it runs and then while it tries to start. */
    static void passingReadErrors(Strike strike) throws IOException {
        strike.testbed.flushHook().failReads(strike.victim);
        Await.sleep(Strike.BEYOND_THE_LIMIT);
        strike.victim.kill();
        strike.victim.start();
        Await.sleep(Strike.BEYOND_THE_LIMIT);
        strike.testbed.flushHook().restore(strike.victim);
        strike.victim.kill();
        strike.victim.start();
    }

    /** Every copy seems damaged at once, so a node that gives up what it can't read loses it for good. */
    static void passingReadErrorsEverywhere(Strike strike) throws IOException {
        for (NodeProcess node : strike.cluster.nodes()) {
            strike.testbed.flushHook().failReads(node);
        }
        Await.sleep(Strike.BEYOND_THE_LIMIT);
        for (NodeProcess node : strike.cluster.nodes()) {
            strike.testbed.flushHook().restore(node);
        }
    }

    static void powerCut(Strike strike) {
        cutPower(strike, List.of(strike.victim));
        strike.outlast();
        strike.victim.start();
    }

    /** A killed process keeps its page cache, so only a power cut shows whether writes are flushed. */
    static void powerCutAll(Strike strike) {
        cutPower(strike, strike.cluster.nodes());
        strike.cluster.startStopped();
    }

    /** Catches a node that flushes promptly but acknowledges first, by stretching the moment between the two. */
    static void powerCutAllMidFlush(Strike strike) throws IOException {
        cutPowerToAllWhileFlushesHang(strike, strike.cluster.nodes());
        strike.cluster.startStopped();
    }

    /** Only the victim can flush, and then its disk is lost: whatever was acknowledged on one flushed copy is gone. */
    static void powerCutAllOneDiskLost(Strike strike) throws IOException {
        cutPowerToAllWhileFlushesHang(strike, strike.others());
        Directories.delete(strike.victim.data());
        strike.cluster.startStopped();
    }

    /** Every node is given a fresh copy of its own files, which nobody has flushed, and is soon relying on it. */
    static void powerCutAllAfterCopy(Strike strike) {
        // Recovery flushes the log's last file anyway. A restart begins a new one, so that there are others.
        strike.cluster.killAll();
        strike.cluster.startStopped();
        strike.cluster.awaitReady();
        strike.outlast();
        strike.cluster.killAll();
        for (NodeProcess node : strike.cluster.nodes()) {
            DiskDamage.copy(node.data(), strike.testbed.diskCopy(node));
            DiskDamage.restore(strike.testbed.diskCopy(node), node.data());
        }
        strike.cluster.startStopped();
        // Briefly, since the power must go before the kernel has written the copies back by itself.
        OperatorsWord.checkWaitFor(strike, "node trust-copies", Duration.ofSeconds(2));
        OperatorsWord.give(strike, "node trust-copies");
        strike.cluster.awaitReady();
        powerCutAll(strike);
    }

    static void copyDiskAndLetItAge(Strike strike) {
        copyDisk(strike);
        strike.outlast();
        strike.begin();
    }

    static void restoreDisk(Strike strike) {
        DiskDamage.restore(strike.testbed.diskCopy(strike.victim), strike.victim.data());
    }

    private static void copyDisk(Strike strike) {
        DiskDamage.copy(strike.victim.data(), strike.testbed.diskCopy(strike.victim));
    }

    /** Gives the bad disk every chance: first alone, then in a bare majority, and only then with everyone. */
    private static void startVictimFirst(Strike strike) {
        strike.victim.start();
        strike.sleepBetween(3000, 4000);
        List<NodeProcess> others = new ArrayList<>(strike.others());
        Collections.shuffle(others, strike.random);
        others.subList(0, others.size() / 2).forEach(NodeProcess::start);
        strike.sleepBetween(5000, 7000);
        strike.cluster.startStopped();
    }

    private static void cutPowerToAllWhileFlushesHang(Strike strike, List<NodeProcess> hanging) throws IOException {
        for (NodeProcess node : hanging) {
            strike.testbed.flushHook().delay(node, Duration.ofMinutes(1));
        }
        strike.sleepBetween(300, 600);
        cutPower(strike, strike.cluster.nodes());
        for (NodeProcess node : hanging) {
            strike.testbed.flushHook().restore(node);
        }
    }

    static void cutPower(Strike strike, List<NodeProcess> nodes) {
        nodes.parallelStream().forEach(NodeProcess::pause);
        nodes.parallelStream().forEach(node -> strike.testbed.disk(node).powerOff());
        nodes.parallelStream().forEach(NodeProcess::kill);
        nodes.parallelStream().forEach(node -> strike.testbed.disk(node).powerOn());
    }
}
