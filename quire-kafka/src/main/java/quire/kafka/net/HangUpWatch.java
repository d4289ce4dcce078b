package quire.kafka.net;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import quire.kafka.spec.OnDisconnect;
import quire.model.RequestCancellation;
import quire.pacing.LateBytes;
import quire.pacing.ReceiveBuffer;
import quire.pacing.TcpInfo;

/** Finds out whether one connection's client has given up on a request, though its hang-up has yet to be read. */
final class HangUpWatch {
    /** Also what is assumed behind a front door, or if the kernel doesn't tell. */
    private static final int LONGEST_ROUND_TRIP_MILLIS = 100;

    private final Channel channel;
    private final Supplier<RequestCancellation> cancellations;
    private final InetSocketAddress client;
    private final Loop loop;
    private final RequestBuffer buffer;
    private final ResponseQueue responses;
    private final LateBytes lateBytes;

    /** The last request began in {@link quire.kafka.LateRequestCheck}, so it may wait and try again. None may overtake it. */
    private boolean mayBeRepeated;

    HangUpWatch(ClientSocket socket, Loop loop, RequestBuffer buffer, ResponseQueue responses) {
        channel = socket.channel();
        cancellations = socket.cancellations();
        client = socket.client();
        this.loop = loop;
        lateBytes = new LateBytes(loop.clock().nanos());
        this.buffer = buffer;
        this.responses = responses;
    }

    /** Before they are added to the inbox. */
    void bytesArrived() {
        lateBytes.arrived(loop.clock().nanos(), buffer.size() > 0);
    }

    boolean mayRepeatLastRequest() {
        mayBeRepeated = mayBeRepeated && responses.busyLane() != null;
        return mayBeRepeated;
    }

    /** For a request that can't start yet. Whether what is behind it will decide if it, or the last one, is carried out. */
    boolean isInDoubt(ApiRoute route, boolean whole) {
        return mayBeRepeated || (whole && route.doesHarmLate() && lateBytes.startOfLastSilence() != null);
    }

    /** For the request that is about to start, and has left the inbox. */
    RequestCancellation cancellation(ApiRoute route) {
        RequestCancellation socket = cancellations.get();
        if (!route.doesHarmLate() || !(lateBytes.startOfLastSilence() instanceof Long silentFrom)) {
            return socket;
        }
        var doubt = new ConnectionLateCheck(loop, lateBytes, silentFrom, socket, () -> mayHideHangUp(route));
        mayBeRepeated = !doubt.settleIfDue();
        return doubt;
    }

    /** Runs the task when the kernel should know of a hang-up, even one that is stuck behind unread requests. A reply must be due. */
    void probeClient(Runnable task) {
        responses.sendFirstByteAhead();
        long millis = TcpInfo.roundTripMicros(channel)
                .filter(_ -> !isBehindADoor())
                .map(micros -> 2 + 2L * micros / 1000)
                .orElse(Long.MAX_VALUE);
        var _ = loop.after((int) Math.min(millis, LONGEST_ROUND_TRIP_MILLIS), task);
    }

    /** A front door passes a hang-up on only behind all that its client has sent, and hides it from {@link #probeClient}. */
    boolean isBehindADoor() {
        return !client.equals(channel.remoteAddress());
    }

    boolean mayBeStuckBehindUnreadBytes() {
        return ReceiveBuffer.mayBeFull(channel);
    }

    /** Whether we have stopped reading, so that a hang-up can be stuck behind the rest. */
    private boolean mayHideHangUp(ApiRoute route) {
        // Consumers do send large look-ups of offsets behind their commits and joins, but those fill no socket.
        return buffer.size() >= Connection.EARNEST_BYTES
                && buffer.hasBulk(route.key(), route.onDisconnect() == OnDisconnect.CANCEL_FOR_CONSUMER);
    }
}
