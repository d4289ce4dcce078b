package quire.broker.link;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import quire.model.Message;
import quire.model.Network;
import quire.model.Ticks;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.metadata.ClusterState;
import quire.model.metadata.Member;
import quire.protocol.DetourMessage.Relayed;
import quire.protocol.DetourMessage.WayProbe;
import quire.protocol.MessageCodec;
import quire.protocol.UnknownMessageException;
import quire.spi.Inbox;
import quire.spi.NodeService;

/**
 * Two leaders that can't reach each other both keep their journals. So the messages that {@linkplain Message#mayDetour may} go through
 * a third node while the direct way is silent. A way is probed only while it is in use, and each message takes just one.
 */
public final class Detours implements Network, NodeService {
    private static final int ROUND_TICKS = Ticks.ofMillis(500);

    /** A silent way is remembered for longer than any caller waits between its tries. */
    private static final int REMEMBERED_ROUNDS = 30;

    private static final int THIRD_NODES_PER_ROUND = 3;

    private static final class Way {
        /** The peer itself, or a third node. */
        int firstHop;

        int unusedRounds;
        boolean awaitsDirectAnswer;
        boolean seeksThirdNode;
        int nextCandidate;

        Way(int peer) {
            firstHop = peer;
        }
    }

    private final Member self;
    private final Network network;
    private final ClusterState cluster;
    private final BiConsumer<Member, Message> deliver;
    private final Map<Integer, Way> ways = new TreeMap<>();
    private long tick;

    public Detours(Member self, Network network, ClusterState cluster, BiConsumer<Member, Message> deliver) {
        this.self = self;
        this.network = network;
        this.cluster = cluster;
        this.deliver = deliver;
    }

    @Override
    public void send(int node, Message message) {
        if (message.mayDetour() && node != self.node()) {
            sendThrough(use(node).firstHop, node, message);
        } else {
            network.send(node, message);
        }
    }

    private Way use(int peer) {
        Way way = ways.computeIfAbsent(peer, Way::new);
        way.unusedRounds = 0;
        return way;
    }

    private void sendThrough(int firstHop, int peer, Message message) {
        if (firstHop == peer) {
            network.send(peer, message);
        } else {
            var out = new ByteWriter();
            MessageCodec.write(message, out);
            network.send(firstHop, new Relayed(self, peer, message.lane(), out.toArray()));
        }
    }

    @Override
    public void reply(Member caller, Message message) {
        network.reply(caller, message);
    }

    @Override
    public boolean isLinkFull(int node) {
        return network.isLinkFull(node);
    }

    @Override
    public long spareBytes(int node, Message.Lane lane) {
        return network.spareBytes(ways.get(node) instanceof Way way ? way.firstHop : node, lane);
    }

    @Override
    public boolean areRepliesQueued() {
        return network.areRepliesQueued();
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(WayProbe.class, (from, probe) -> onProbe(from.node(), from.node(), probe));
        inbox.on(Relayed.class, (from, relayed) -> {
            if (relayed.target() == self.node()) {
                open(from.node(), relayed);
            } else {
                network.send(relayed.target(), relayed);
            }
        });
    }

    private void open(int lastHop, Relayed relayed) {
        Message message;
        try {
            message = MessageCodec.read(new ByteReader(relayed.encoded()));
        } catch (UnknownMessageException _) {
            return;
        }
        if (message instanceof WayProbe probe) {
            onProbe(lastHop, relayed.origin().node(), probe);
        } else {
            use(relayed.origin().node()).firstHop = lastHop;
            deliver.accept(relayed.origin(), message);
        }
    }

    private void onProbe(int lastHop, int peer, WayProbe probe) {
        if (!probe.isAnswer()) {
            sendThrough(lastHop, peer, new WayProbe(true));
        } else if (ways.get(peer) instanceof Way way && (lastHop == peer || way.seeksThirdNode)) {
            way.firstHop = lastHop;
            way.seeksThirdNode = false;
            way.awaitsDirectAnswer = lastHop != peer;
        }
    }

    @Override
    public void tick() {
        if (++tick % ROUND_TICKS == 0) {
            ways.values().removeIf(way -> way.unusedRounds++ > (way.awaitsDirectAnswer ? REMEMBERED_ROUNDS : 0));
            ways.forEach(this::probe);
        }
    }

    private void probe(int peer, Way way) {
        var probe = new WayProbe(false);
        way.seeksThirdNode = way.awaitsDirectAnswer;
        way.awaitsDirectAnswer = true;
        network.send(peer, probe);
        if (!way.seeksThirdNode) {
            return;
        }
        List<Integer> others = cluster.topology().nodes().keySet().stream()
                .filter(id -> id != peer && id != self.node())
                .toList();
        for (int i = 0; i < Math.min(THIRD_NODES_PER_ROUND, others.size()); i++) {
            sendThrough(others.get(Math.floorMod(way.nextCandidate++, others.size())), peer, probe);
        }
    }
}
