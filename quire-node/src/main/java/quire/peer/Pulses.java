package quire.peer;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quire.model.Message;
import quire.model.Ticks;
import quire.model.metadata.Member;
import quire.protocol.LinkMessage;

/**
 * Closes a connection that has stalled in one direction, so that its link dials again. The kernel can't tell: a proxy may
 * acknowledge bytes that it never passes on. So each process sends a pulse on each connection every second, and closes one on
 * which it reads nothing at all. Any bytes count, so a pulse that waits behind a backlog closes nothing. For the engine's loop.
 */
final class Pulses {
    /** An answer to no question, which a release without pulses ignores. That release sends none, and may be silent. */
    static final Message PULSE = new LinkMessage.Echo(0, true);

    private static final Logger LOG = LoggerFactory.getLogger(Pulses.class);

    /** They are counted in this node's ticks, so its own pause is no silence. */
    private static final int MOST_SILENT_SECONDS = 5;

    private static final class Watched {
        final Channel channel;
        final PeerReader reader;
        final Link link;
        final Member peer;
        int silentSeconds;

        Watched(Channel channel, PeerReader reader, Link link, Member peer) {
            this.peer = peer;
            this.channel = channel;
            this.reader = reader;
            this.link = link;
        }
    }

    private final List<Watched> connections = new ArrayList<>();

    /** By node, its last process that has sent a pulse on any connection. A new connection can stall before its first. */
    private final Map<Integer, Member> pulsing = new HashMap<>();

    private int ticks;

    /** @param link the one for the connection's node and lane, which may be using another */
    void watch(Channel greeted, Link link, Member peer) {
        if (greeted.pipeline().get(PeerReader.class) instanceof PeerReader reader) {
            PeerReader.whenSettled(greeted, () -> {
                connections.add(new Watched(greeted, reader, link, peer));
                link.sendOn(greeted, PULSE);
            });
        }
    }

    void tick() {
        if (++ticks % Ticks.PER_SECOND == 0) {
            for (Watched each : connections) {
                if (each.reader.hasPulse()) {
                    pulsing.put(each.peer.node(), each.peer);
                }
            }
            connections.removeIf(each -> !each.channel.isOpen());
            List.copyOf(connections).forEach(this::check);
        }
    }

    private void check(Watched each) {
        boolean isSilent = each.reader.takeSilence()
                && (each.reader.hasPulse() || each.peer.equals(pulsing.get(each.peer.node())));
        each.silentSeconds = isSilent ? each.silentSeconds + 1 : 0;
        if (each.silentSeconds < MOST_SILENT_SECONDS) {
            each.link.sendOn(each.channel, PULSE);
        } else if (each.silentSeconds == MOST_SILENT_SECONDS) {
            LOG.warn(
                    "Replacing the {} connection with node {}, on which nothing has arrived for {} s",
                    each.link.lane,
                    each.link.node,
                    MOST_SILENT_SECONDS);
            each.channel.close();
        }
    }
}
