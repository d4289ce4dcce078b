package quire.peer;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quire.model.Message;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.Lender;
import quire.model.codec.MalformedException;
import quire.model.metadata.Address;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.ClusterState;
import quire.model.metadata.JournalKind;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Login;
import quire.model.metadata.Member;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenant;
import quire.model.metadata.Topic;
import quire.partition.JournalState;
import quire.protocol.MessageCodec;
import quire.quorum.QuorumFrames;

/**
 * The target of {@code bin/fuzz peer}, and a replay of its seeds and findings. Each input goes to every parser that
 * reads from another node, including those of the metadata inside messages. They may only call it malformed.
 */
public class PeerProtocolFuzzTest {
    @Test
    void seedsAndFindingsDoNoHarm(@TempDir Path corpus) throws IOException {
        fuzzerInitialize(new String[] {corpus.toString()});
        try (Stream<Path> inputs = Stream.concat(Files.list(corpus), Files.list(Path.of("src/test/resources/fuzz")))) {
            for (Path input : inputs.toList()) {
                fuzzerTestOneInput(Files.readAllBytes(input));
            }
        }
    }

    /** Writes the seeds into the folder that is named. A kind, a length and zeros are a valid message of nearly every kind. */
    public static void fuzzerInitialize(String[] folder) throws IOException {
        var member = new Member(1, 2, 3);
        var address = new Address("host", 9092);
        var changes = new ChangeSet(
                1,
                List.of(
                        new Change.PutNode(
                                new NodeInfo(member, address, "", NodeInfo.Liveness.LIVE, NodeInfo.Duty.NORMAL)),
                        new Change.PutJournal(new JournalRow(
                                0, 0, 0, 1, List.of(1), List.of(member), JournalRow.NOBODY, 0, JournalKind.QUIET)),
                        new Change.PutTopic(new Topic("acme.orders", 1, 7, 0, new int[2], Map.of("retention.ms", "5"))),
                        new Change.PutTenant(
                                new Tenant("acme", List.of(new Login("acme", "v")), Map.of(Quota.GROUPS, 1L)))));
        var state = new ClusterState();
        state.apply(changes, ClusterState.Observer.NONE);
        var greeting = new ByteWriter();
        new Greeting(1, member, address, 2, Message.Lane.DATA).write(greeting);
        List<byte[]> seeds = new ArrayList<>(
                List.of(changes.encode(), state.snapshot(), greeting.toArray(), QuorumFrames.example()));
        IntStream.range(0, 64)
                .forEach(tag -> seeds.add(
                        ByteBuffer.allocate(128).put((byte) tag).putInt(123).array()));
        for (int i = 0; i < seeds.size(); i++) {
            Files.write(Path.of(folder[0], "seed-" + i), seeds.get(i));
        }
    }

    public static void fuzzerTestOneInput(byte[] input) {
        QuorumFrames.read(input);
        attempt(() -> new Frames().read(Unpooled.wrappedBuffer(input), 1024, Lender.NONE));
        attempt(() -> Greeting.read(new ByteReader(input)));
        attempt(() -> MessageCodec.write(MessageCodec.read(new ByteReader(input)), new ByteWriter()));
        attempt(() -> new ClusterState().apply(ChangeSet.decode(input), ClusterState.Observer.NONE));
        attempt(() -> new ClusterState().advanceTo(input, ClusterState.Observer.NONE));
        attempt(() -> new JournalState().applyChanges(ByteBuffer.wrap(input)));
    }

    private static void attempt(Runnable parse) {
        try {
            parse.run();
        } catch (MalformedException _) {
            // As it should be.
        }
    }
}
