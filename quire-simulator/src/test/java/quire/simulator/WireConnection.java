package quire.simulator;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** A client's connection to one process. Its bytes go in pieces, late but in order, and its replies must come in order too. */
final class WireConnection implements SimulatedSocket.Peer {
    private static final short GREETING_VERSION = 3;

    private record Call(RequestHeader header, Consumer<ApiMessage> onReply, Runnable onLoss) {}

    final NodeProcess process;

    private final World world;
    private final RandomStream random;
    private final long usualDelay;
    private final SimulatedSocket socket;
    private final ArrayDeque<Call> calls = new ArrayDeque<>();
    private final ByteBuf received = Unpooled.buffer();
    private long lastArrivalAtNode;
    private long lastArrivalAtClient;
    private int requests;
    private boolean isClosed;

    /** @param software as its greeting names it */
    WireConnection(World world, RandomStream random, NodeProcess process, String software) {
        this.world = world;
        this.random = random;
        this.process = process;
        this.usualDelay = random.between(20, 20 * World.MILLI);
        this.socket = process.frontEnd().accept(this);
        var greeting =
                new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("4.0.0");
        call(greeting, GREETING_VERSION, 30 * World.SECOND, _ -> {}, () -> {});
    }

    /** Closes it if its process has ended, as the next packet's reset would. */
    boolean isUsable() {
        if (process.hasEnded()) {
            close();
        }
        return !isClosed;
    }

    int unanswered() {
        return calls.size();
    }

    /** @param onLoss runs if the connection closes first, which the timeout brings about */
    void call(ApiMessage request, short version, long timeout, Consumer<ApiMessage> onReply, Runnable onLoss) {
        var call = new Call(tell(request, version), onReply, onLoss);
        calls.add(call);
        world.after(timeout, () -> {
            if (calls.contains(call)) {
                close();
            }
        });
    }

    /** For a request that has no reply. */
    RequestHeader tell(ApiMessage request, short version) {
        var header = new RequestHeader(ApiKeys.forId(request.apiKey()), version, "simulated", requests++);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, version);
        byte[] frame = ByteBuffer.allocate(Integer.BYTES + body.remaining())
                .putInt(body.remaining())
                .put(body)
                .array();
        world.absorb(Arrays.hashCode(frame));
        for (int from = 0, to; from < frame.length; from = to) {
            to = random.chance(0.2) ? random.nextInt(from, frame.length) + 1 : frame.length;
            byte[] piece = Arrays.copyOfRange(frame, from, to);
            toNode(() -> socket.onBytes(piece));
        }
        return header;
    }

    void close() {
        if (!isClosed) {
            isClosed = true;
            toNode(socket::onHangUp);
            while (!calls.isEmpty()) {
                calls.remove().onLoss().run();
            }
        }
    }

    @Override
    public void send(byte[] bytes, Runnable onDelivery) {
        world.absorb(Arrays.hashCode(bytes));
        toClient(() -> {
            onDelivery.run();
            received.writeBytes(bytes);
            while (!isClosed
                    && received.readableBytes() >= Integer.BYTES
                    && received.readableBytes() - Integer.BYTES >= received.getInt(received.readerIndex())) {
                byte[] frame = new byte[received.readInt()];
                received.readBytes(frame).discardReadBytes();
                onReply(ByteBuffer.wrap(frame));
            }
        });
    }

    @Override
    public void sendEnd() {
        toClient(() -> {
            world.reachIf(!isClosed, Situation.CLIENT_SENT_AWAY);
            close();
        });
    }

    private void onReply(ByteBuffer frame) {
        if (!(calls.poll() instanceof Call call)
                || frame.getInt(0) != call.header().correlationId()) {
            throw world.violation("%s answered request %d out of turn", process.node, frame.getInt(0));
        }
        ApiKeys key = call.header().apiKey();
        short version = call.header().apiVersion();
        ResponseHeader.parse(frame, key.responseHeaderVersion(version));
        ApiMessage reply = key.messageType.newResponse();
        reply.read(new ByteBufferAccessor(frame), version);
        world.note(() -> Trace.DETAIL + process.node + " answers " + reply);
        call.onReply().accept(reply);
    }

    private void toNode(Runnable arrival) {
        lastArrivalAtNode = Math.max(lastArrivalAtNode, world.now() + delay());
        world.after(lastArrivalAtNode - world.now(), arrival);
    }

    private void toClient(Runnable arrival) {
        lastArrivalAtClient = Math.max(lastArrivalAtClient, world.now() + delay());
        world.after(lastArrivalAtClient - world.now(), arrival);
    }

    /** Now and then a packet is lost and sent again. */
    private long delay() {
        return random.chance(0.003) ? random.between(200 * World.MILLI, 3 * World.SECOND) : random.nextLong(usualDelay);
    }
}
