package quire.quorum.ratis;

import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachine;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import quire.quorum.QuorumConfig;
import quire.quorum.transport.ElectionTimeout;
import quire.quorum.transport.GatedRpcType;

/** Builds a Ratis server that is small, patient and carried by our transport. */
public final class RatisSettings {
    /** The same in every cluster: frames carry the cluster's id, which isn't known when Ratis first starts. */
    public static final RaftGroupId GROUP = RaftGroupId.valueOf(new UUID(0, 1));

    public static final int MAX_ENTRY_BYTES = 4 << 20;

    private RatisSettings() {}

    static RaftServer build(QuorumConfig config, StateMachine machine, ServerFactory transport) throws IOException {
        // No addresses: Ratis would write them into the log, and the settings may change them.
        List<RaftPeer> peers = config.voters().stream()
                .map(voter -> RaftPeer.newBuilder().setId(peerId(voter.id())).build())
                .toList();
        Parameters parameters = new Parameters();
        parameters.put(GatedRpcType.FACTORY, transport, ServerFactory.class);
        return RaftServer.newBuilder()
                .setServerId(peerId(config.nodeId()))
                .setGroup(RaftGroup.valueOf(GROUP, peers))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(machine)
                .setProperties(properties(config))
                .setParameters(parameters)
                .build();
    }

    public static RaftPeerId peerId(int voter) {
        return RaftPeerId.valueOf(Integer.toString(voter));
    }

    public static int voterId(RaftPeerId peer) {
        return Integer.parseInt(peer.toString());
    }

    private static RaftProperties properties(QuorumConfig config) {
        RaftProperties p = new RaftProperties();
        RaftConfigKeys.Rpc.setType(p, new GatedRpcType());
        RaftServerConfigKeys.setStorageDir(p, List.of(config.directory().toFile()));

        // These only have to catch silence. Succession handles a leader whose process has gone.
        Rpc.setTimeoutMin(p, millis(ElectionTimeout.MIN_MILLIS));
        Rpc.setTimeoutMax(p, millis(ElectionTimeout.MAX_MILLIS));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(p, millis(1000));
        // By default, a process that was paused for a minute shuts its voter down.
        RaftServerConfigKeys.setCloseThreshold(p, TimeDuration.ONE_DAY.multiply(365));

        // A refused command ends the term, so only their bytes (64 MB) limit how many may be waiting.
        RaftServerConfigKeys.Write.setElementLimit(p, Integer.MAX_VALUE);
        Log.Appender.setBufferByteLimit(p, SizeInBytes.valueOf(MAX_ENTRY_BYTES));
        Log.Appender.setSnapshotChunkSizeMax(p, SizeInBytes.ONE_MB);
        Log.setWriteBufferSize(p, SizeInBytes.valueOf(MAX_ENTRY_BYTES + 8));
        Log.setSegmentSizeMax(p, SizeInBytes.valueOf("4MB"));
        Log.setPreallocatedSize(p, SizeInBytes.valueOf("256KB"));
        Log.setSegmentCacheNumMax(p, 2);
        Log.setSegmentCacheSizeMax(p, SizeInBytes.valueOf("16MB"));
        // Otherwise each commit is followed by a second entry, and a second flush.
        Log.setLogMetadataEnabled(p, false);
        // Appends arrive one at a time, so there is nothing to put in order.
        Log.setAppendEntriesComposeEnabled(p, false);

        // Ratis counts entries, and ours differ in size a thousandfold. So it always offers, and the machine decides.
        Snapshot.setAutoTriggerEnabled(p, true);
        Snapshot.setAutoTriggerThreshold(p, 1);
        Snapshot.setTriggerWhenStopEnabled(p, false);
        Log.setPurgeUptoSnapshotIndex(p, true);
        Log.setPurgeGap(p, 1);
        return p;
    }

    private static TimeDuration millis(long millis) {
        return TimeDuration.ONE_MILLISECOND.multiply(millis);
    }
}
