package quire.kafka.net;

import io.netty.channel.Channel;
import java.net.InetAddress;
import quire.kafka.net.share.ReplyPace;
import quire.kafka.net.share.RequestPace;
import quire.kafka.net.share.Shares;

/**
 * A connection to the client port that speaks HTTP, and its way to what its loop shares out and counts. For that loop's thread.
 *
 * @param client behind a front door, this isn't the channel's remote address
 */
public record HttpSocket(Channel channel, InetAddress client, Loop loop) {

    public Shares shares() {
        return loop.shares;
    }

    public RequestPace newRequestPace() {
        return new RequestPace(loop::seconds, loop.config.limits().stallTimeout());
    }

    public ReplyPace newReplyPace() {
        return new ReplyPace(channel, loop::seconds, loop.config.limits().stallTimeout());
    }

    /** @param change 1 as it opens, and -1 as it closes */
    public void countConnection(int change) {
        loop.counters.connections.add(change);
    }

    public void countRequest(int bytes) {
        loop.counters.requests.add(1);
        loop.counters.bytesIn.add(bytes);
    }

    public void countReply(int bytes) {
        loop.counters.bytesOut.add(bytes);
    }

    public void countThrottling() {
        loop.counters.throttled.increment();
    }
}
