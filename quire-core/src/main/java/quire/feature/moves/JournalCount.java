package quire.feature.moves;

import java.util.List;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Kinds;
import quire.model.entry.Entry;
import quire.model.entry.Payload;
import quire.model.metadata.ClusterState;
import quire.model.metadata.MetadataPosition;
import quire.partition.JournalState;
import quire.spi.JournalStateMachine;
import quire.spi.ReplicaView;
import quire.spi.StateMachineType;

/**
 * How many journals the cluster had when a piece was last sealed or continued in this one. A partition reaches an added journal only
 * through a seal in an older one. So controllers that have lost metadata learn from this how many journals to wait for, even if no node
 * that holds them runs.
 */
public final class JournalCount implements JournalStateMachine {
    public static final StateMachineType<JournalCount> TYPE =
            new StateMachineType<>(12, new Kinds<>("journal count entry"), List.of(), _ -> new JournalCount());

    private int journals;

    private JournalCount() {}

    /** The entry that records it. */
    static Payload.MetadataSeen entryFor(ClusterState cluster) {
        return new Payload.MetadataSeen(
                cluster.position(),
                cluster.versions().allows(3) ? cluster.topology().journals().size() : 0);
    }

    /** Whether a move was made here before the cluster version let entries have the count. */
    static boolean isMissing(JournalState state, ClusterState cluster) {
        return state.machine(TYPE).isUnused()
                && !state.metadataSeen().equals(MetadataPosition.NONE)
                && cluster.versions().allows(3);
    }

    /** 0 if its log has none. Only committed metadata is ever seen, so an entry counts whether or not it commits. */
    public static int in(ReplicaView replica) {
        int count = replica.state().machine(TYPE).journals;
        for (long position = replica.state().position(); position < replica.end(); position++) {
            if (replica.entry(position).payload() instanceof Payload.MetadataSeen seen) {
                count = Math.max(count, seen.journals());
            }
        }
        return count;
    }

    @Override
    public void apply(Entry entry) {
        if (entry.payload() instanceof Payload.MetadataSeen seen && seen.journals() > 0) {
            journals = seen.journals();
        }
    }

    @Override
    public boolean isUnused() {
        return journals == 0;
    }

    @Override
    public void write(ByteWriter out, Scope scope) {
        out.int32(journals);
    }

    @Override
    public void read(ByteReader in) {
        journals = in.int32();
    }
}
