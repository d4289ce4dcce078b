package quire.kafka.net;

import io.netty.channel.socket.DuplexChannel;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import quire.model.RequestCancellation;

/**
 * What a {@link Connection} is given of the network.
 *
 * @param client behind a front door, this isn't the channel's remote address
 * @param standsIn whether the client wanted another node, which the front door can't reach
 * @param cancellations gives one for each request that starts
 */
public record ClientSocket(
        DuplexChannel channel,
        InetSocketAddress client,
        boolean standsIn,
        Supplier<RequestCancellation> cancellations) {}
