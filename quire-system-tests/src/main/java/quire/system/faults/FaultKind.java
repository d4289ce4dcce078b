package quire.system.faults;

import static quire.system.faults.Equipment.BUCKET;
import static quire.system.faults.Equipment.FLUSH_HOOK;
import static quire.system.faults.Equipment.LIBRDKAFKA;
import static quire.system.faults.Equipment.MACHINES;
import static quire.system.faults.Equipment.NETWORK;
import static quire.system.faults.Equipment.OWN_DISKS;

import java.io.IOException;
import java.util.Optional;
import java.util.Set;
import quire.system.TestBucket;

/** Every kind of fault. */
enum FaultKind {
    KILL(Limit.SINGLE, ProcessFaults::kill),
    KILL_AND_RESTART_AT_ONCE(Limit.SINGLE, ProcessFaults::bounce),
    SIGTERM(Limit.SINGLE, ProcessFaults::terminate),
    SHORT_PAUSE(Limit.SINGLE, ProcessFaults::shortPause),
    LONG_PAUSE(Limit.SINGLE, ProcessFaults::longPause),
    MINUTE_PAUSE(Limit.SINGLE, ProcessFaults::minutePause),
    STRAGGLER(Limit.SINGLE, ProcessFaults::straggle),
    KILL_ALL(Limit.QUORUM_LOST, ProcessFaults::killAll),
    KILL_ALL_ONE_STAYS_DOWN(Limit.QUORUM_LOST, ProcessFaults::killAllOneStaysDown),

    ISOLATE(Limit.SINGLE, NetworkFaults::isolate, NETWORK),
    ISOLATE_FROM_PEERS(Limit.SINGLE, NetworkFaults::isolateFromPeers, NETWORK),
    DEAF(Limit.SINGLE, NetworkFaults::deaf, NETWORK),
    MUTE(Limit.SINGLE, NetworkFaults::mute, NETWORK),
    ONE_WAY_CUT(Limit.SINGLE, NetworkFaults::oneWayCut, NETWORK),
    ONE_WAY_DIALLING(Limit.SINGLE, NetworkFaults::oneWayDialling, NETWORK),
    TWO_NODE_CUT(Limit.SINGLE, NetworkFaults::twoNodeCut, NETWORK),

    OLD_DISK(Limit.SINGLE, DiskFaults::oldDisk),
    OLD_DISK_COPIED_LIVE(Limit.SINGLE, DiskFaults::oldDiskCopiedLive),
    OLD_DISK_STARTS_FIRST(Limit.QUORUM_LOST, DiskFaults::oldDiskStartsFirst),
    EMPTY_DISK(Limit.SINGLE, DiskFaults::emptyDisk),
    EMPTY_DISK_STARTS_FIRST(Limit.QUORUM_LOST, DiskFaults::emptyDiskStartsFirst),
    FLIPPED_BYTES(Limit.SINGLE, DiskFaults::flippedBytes),
    FLIPPED_BYTES_WHILE_RUNNING(Limit.SINGLE, DiskFaults::flippedBytesWhileRunning),
    TRUNCATED_FILES(Limit.SINGLE, DiskFaults::truncatedFiles),
    FULL_DISK(Limit.SINGLE, DiskFaults::fullDisk, OWN_DISKS),
    SLOW_DISK(Limit.SINGLE, DiskFaults::slowDisk, FLUSH_HOOK),
    FAILED_FLUSH(Limit.SINGLE, DiskFaults::failedFlush, FLUSH_HOOK),
    POWER_CUT(Limit.SINGLE, DiskFaults::powerCut, OWN_DISKS),
    POWER_CUT_ALL(Limit.QUORUM_LOST, DiskFaults::powerCutAll, OWN_DISKS),
    POWER_CUT_ALL_MID_FLUSH(Limit.QUORUM_LOST, DiskFaults::powerCutAllMidFlush, OWN_DISKS, FLUSH_HOOK),
    POWER_CUT_ALL_ONE_DISK_LOST(Limit.QUORUM_LOST, DiskFaults::powerCutAllOneDiskLost, OWN_DISKS, FLUSH_HOOK),
    POWER_CUT_ALL_AFTER_COPY(Limit.QUORUM_LOST, DiskFaults::powerCutAllAfterCopy, OWN_DISKS),

    OVERLAPPING(Limit.QUORUM_LOST, Combinations::overlapping, NETWORK),
    ROLLING_KILLS(Limit.QUORUM_LOST, Combinations::rollingKills),
    OLD_DISK_MEETS_LAGGARD(Limit.QUORUM_LOST, Combinations::oldDiskMeetsLaggard),
    RETURN_CUT_OFF(Limit.SINGLE, Laggard::returnCutOff, NETWORK),

    MAINTENANCE(Limit.SINGLE, Operations::maintenance),
    GROW_AND_SHRINK(Limit.SINGLE, Operations::growAndShrink),
    DECOMMISSION(Limit.SINGLE, Operations::decommission),
    GONE_FOR_GOOD(Limit.SINGLE, Operations::goneForGood),
    REPLACE_CONTROLLER(Limit.SINGLE, Operations::replaceController),

    KILL_MID_MOVE(Limit.SINGLE, MoveFaults::kill),
    PAUSE_MID_MOVE(Limit.SINGLE, MoveFaults::pause),
    ISOLATE_MID_MOVE(Limit.SINGLE, MoveFaults::isolateFromPeers, NETWORK),
    CUT_MID_MOVE(Limit.SINGLE, MoveFaults::cut, NETWORK),
    OLD_DISK_MID_MOVE(Limit.SINGLE, MoveFaults::oldDisk),
    POWER_CUT_MID_MOVE(Limit.SINGLE, MoveFaults::powerCut, OWN_DISKS),
    POWER_CUT_ALL_MID_MOVE(Limit.QUORUM_LOST, MoveFaults::powerCutAll, OWN_DISKS),

    REFUSAL_HEARD_LATE(Limit.SINGLE, LateRefusal::strike, NETWORK, LIBRDKAFKA),
    MINORITY_SPLIT(Limit.QUORUM_LOST, MinoritySplit::strike, NETWORK),
    PEER_PORT_CUT(Limit.SINGLE, NetworkFaults::peerPortCut, NETWORK),
    CONTROLLER_PORT_CUT(Limit.SINGLE, NetworkFaults::controllerPortCut, NETWORK),
    UNDIALLABLE(Limit.SINGLE, NetworkFaults::undiallable, NETWORK),
    UNDIALLABLE_NEWCOMER(Limit.SINGLE, Operations::undiallableNewcomer, NETWORK),
    READ_ERRORS(Limit.SINGLE, DiskFaults::passingReadErrors, FLUSH_HOOK),
    READ_ERRORS_EVERYWHERE(Limit.QUORUM_LOST, DiskFaults::passingReadErrorsEverywhere, FLUSH_HOOK),

    BUCKET_DOWN(Limit.SINGLE, BucketFaults.of(TestBucket.Fault.DOWN), BUCKET),
    BUCKET_HANGS(Limit.SINGLE, BucketFaults.of(TestBucket.Fault.HANGING), BUCKET),
    BUCKET_GARBLES(Limit.SINGLE, BucketFaults.of(TestBucket.Fault.GARBLING_ALL), BUCKET),
    KILL_WHILE_BUCKET_HANGS(Limit.SINGLE, BucketFaults.during(TestBucket.Fault.HANGING, ProcessFaults::kill), BUCKET),
    EMPTY_DISK_WHILE_BUCKET_IS_DOWN(
            Limit.SINGLE, BucketFaults.during(TestBucket.Fault.DOWN, DiskFaults::emptyDisk), BUCKET),

    MACHINE_LOST(Limit.SINGLE, MachineLoss::strike, MACHINES),
    FAULTS_IN_A_BACKLOG(Limit.QUORUM_LOST, Combinations::faultsInABacklog);

    /** Which limit applies: 10 s from the fault's start, or 60 s from its end. */
    enum Limit {
        SINGLE,
        QUORUM_LOST
    }

    /** Injects a fault and ends it, leaving every node started. */
    interface Script {
        void run(Strike strike) throws IOException;
    }

    final Limit limit;
    final Script script;
    final Set<Equipment> needs;

    FaultKind(Limit limit, Script script, Equipment... needs) {
        this.limit = limit;
        this.script = script;
        this.needs = Set.of(needs);
    }

    /** Shuffling further kinds in with these would change the faults of every seed that has been recorded. */
    boolean isInFirstDeck() {
        return compareTo(POWER_CUT_ALL_MID_MOVE) <= 0;
    }

    boolean strikesAMove() {
        return name().endsWith("_MID_MOVE");
    }

    /** Why this kind can't be run, if it can't. */
    Optional<String> obstacle(Set<Equipment> available, int controllers) {
        if (Set.of(KILL_ALL_ONE_STAYS_DOWN, DECOMMISSION, GONE_FOR_GOOD, REPLACE_CONTROLLER, MINORITY_SPLIT)
                        .contains(this)
                && controllers < 5) {
            return Optional.of(this + " needs five controllers");
        }
        return needs.stream()
                .filter(need -> !available.contains(need))
                .findFirst()
                .map(need -> this + " needs " + need.requirement);
    }
}
