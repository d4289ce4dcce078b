package quire.broker.write;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quire.broker.capacity.ArchivePace;
import quire.broker.capacity.QuietReserve;
import quire.broker.capacity.StoredBytesCensus;
import quire.broker.capacity.StoredBytesQuota;
import quire.broker.capacity.TenantBytes;
import quire.model.Headroom;
import quire.model.Network;
import quire.model.Outcome;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;
import quire.partition.JournalState;
import quire.protocol.StoredBytesMessage;
import quire.replication.JournalLeader;
import quire.spi.HeapRoom;
import quire.spi.Inbox;
import quire.spi.NodeService;
import quire.spi.PeerCalls;
import quire.spi.ReadBarrier;

/** Says whether a new batch may take up space. Repeats take none, and are never asked about. */
public final class SpaceAdmission implements NodeService {
    private final IntFunction<@Nullable JournalState> held;
    private final Tenants tenants;
    private final StoredBytesCensus census;
    private final StoredBytesQuota quota;
    private final QuietReserve reserve;
    private final ArchivePace pace;
    private final ReadBarrier barrier;
    private final Supplier<HeapRoom> heap;

    /**
     * @param inSync gives a journal's committed state, or null unless this node is in its in-sync set
     * @param held the same for any replica that it has
     * @param leads whether it serves a journal as its leader, and so has applied all that its predecessors committed
     * @param mayHoldUnappliedTrim whether a follower's state may not show all the room that has been made. If so, the quota
     *     leaves that journal to its leader to count.
     */
    public SpaceAdmission(
            int self,
            ClusterState cluster,
            IntFunction<@Nullable JournalState> inSync,
            IntFunction<@Nullable JournalState> held,
            IntPredicate leads,
            IntPredicate mayHoldUnappliedTrim,
            Network network,
            PeerCalls calls,
            ReadBarrier barrier,
            Supplier<HeapRoom> heap) {
        TenantBytes local = new TenantBytes(
                cluster.catalog(),
                journal -> inSync.apply(journal) instanceof JournalState state
                                && (leads.test(journal) || !mayHoldUnappliedTrim.test(journal))
                        ? state
                        : null,
                leads);
        this.held = held;
        this.tenants = cluster.catalog().tenants();
        this.census = new StoredBytesCensus(self, local, cluster::topology, network, calls);
        this.quota = new StoredBytesQuota(self, cluster, local, census);
        this.reserve = new QuietReserve(
                new TenantBytes(cluster.catalog(), inSync, leads), tenant -> holdsMost(tenant, cluster, held));
        this.pace = new ArchivePace(cluster);
        this.barrier = barrier;
        this.heap = heap;
    }

    /**
     * Whether the write must wait before it is judged, and its tenant's later ones behind it. That spares their producers an error,
     * after which some would reorder or repeat messages.
     *
     * @param archiveBytes see {@code Sequencer.archiveBytesIfNewProducer}
     */
    boolean holdsBack(ProducedBatch write, long archiveBytes) {
        String tenant = write.topic().tenant();
        return !tenant.equals(Topic.GROUPS)
                && (pace.holdsBack(tenant, archiveBytes)
                        || quota.check(
                                        tenant,
                                        write.route().partitionId(),
                                        write.batch().length())
                                == StoredBytesQuota.Verdict.UNSURE);
    }

    Outcome check(ProducedBatch write, int journal, JournalLeader disks) {
        long headroom = disks.headroom();
        String tenant = write.topic().tenant();

        if (tenant.equals(Topic.GROUPS)) {
            return headroom == Headroom.EXHAUSTED ? Outcome.DISK_FULL : Outcome.OK;
        }
        boolean mayOverdraw = write.retry().mayOverdraw();
        if (tenants.isSuspended(tenant) && !mayOverdraw) {
            return Outcome.SUSPENDED;
        }
        boolean lacksRoom =
                headroom <= Headroom.FULL || (headroom != Headroom.AMPLE && !reserve.allows(tenant, journal, headroom));
        if (lacksRoom && !mayOverdraw) {
            return Outcome.DISK_FULL;
        }
        Outcome outcome = checkHeapAndQuota(write, journal);
        return outcome == Outcome.OK
                        && lacksRoom
                        && !reserve.tryOverdraw(tenant, write.batch().length(), headroom, disks.lastBytes())
                ? Outcome.DISK_FULL
                : outcome;
    }

    private Outcome checkHeapAndQuota(ProducedBatch write, int journal) {
        String tenant = write.topic().tenant();
        if (lacksHeapFor(write, journal)) {
            return Outcome.HEAP_FULL;
        }
        return switch (quota.check(
                tenant, write.route().partitionId(), write.batch().length())) {
            case FITS -> Outcome.OK;
            case OVER -> write.retry().mayOverdraw() && quota.allowsOverdraft(tenant) ? Outcome.OK : Outcome.OVER_QUOTA;
            case UNSURE -> Outcome.UNAVAILABLE;
        };
    }

    /** Whether it would open a partition too many. */
    boolean lacksHeapFor(ProducedBatch write, int journal) {
        if (!(held.apply(journal) instanceof JournalState own) || own.partition(write.pieceId()) != null) {
            return false;
        }
        return heap.get().fullness(HeapRoom.Use.PARTITIONS, journal) >= 1;
    }

    /** Whether the disks are full, and mostly of other tenants' messages or of something else. */
    boolean isCrowdedOut(ProducedBatch write, long headroom) {
        return headroom <= Headroom.FULL
                && !reserve.hasFilledTheDisk(write.topic().tenant());
    }

    private static boolean holdsMost(String tenant, ClusterState cluster, IntFunction<@Nullable JournalState> held) {
        long all = cluster.topology().journals().stream()
                .mapToLong(row -> held.apply(row.id()) instanceof JournalState state ? state.retainedBytes() : 0)
                .sum();
        return 2 * new TenantBytes(cluster.catalog(), held, _ -> false).heldBy(tenant) > all;
    }

    /** Completes on the engine: true once {@link #check} knows of every change of metadata that was confirmed before the call. */
    CompletableFuture<Boolean> sync() {
        return barrier.sync();
    }

    /** Returns the write that is to be answered in its place. */
    ProducedBatch charge(ProducedBatch write, int journal, long archiveBytes) {
        String tenant = write.topic().tenant();
        pace.charge(tenant, archiveBytes);
        reserve.charge(tenant, journal, write.batch().length());
        return quota.charge(tenant, write.route().partitionId(), write.batch().length()) instanceof Runnable release
                ? write.beforeAnswer(release)
                : write;
    }

    /** To be called at each tick for each journal that this node leads. */
    public void observe(long headroom) {
        if (headroom != Headroom.AMPLE) {
            reserve.noteScarcity();
        }
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(
                StoredBytesMessage.WantStoredBytes.class,
                (from, question) -> census.answer(from.node(), question, quota::declared));
    }

    @Override
    public void tick() {
        census.tick();
        quota.tick();
        reserve.tick();
        pace.tick();
    }
}
