package quire.kafka.net;

/** One connection's use of one API: its endpoint, and the requests and memory that it has outstanding. */
final class Lane {
    final Route route;
    final Endpoint endpoint;
    private final Connection connection;
    private final RequestMemory memory;
    private int unanswered;
    private long chargedBytes;

    Lane(Connection connection, Route route) {
        this.connection = connection;
        this.route = route;
        endpoint = route.endpoints().apply(connection.loop, connection.visitor.caller());
        memory = connection.loop.memoryFor(route.key());
    }

    boolean isFull() {
        return unanswered >= route.maxUnanswered();
    }

    /** Returns the bytes charged, or 0 if the frame must wait. */
    int reserve(int frameBytes) {
        int bytes = memory.chargeFor(frameBytes);
        if (!memory.tryTake(connection, chargedBytes, bytes)) {
            return 0;
        }
        chargedBytes += bytes;
        return bytes;
    }

    void release(int bytes) {
        chargedBytes -= bytes;
        memory.giveBack(bytes);
    }

    /** Gives up the connection's place in the queue for memory, which it couldn't use. */
    void stopWaiting() {
        memory.forget(connection);
    }

    boolean keepsOthersWaiting() {
        return memory.waitingConnections() > 0;
    }

    void started() {
        unanswered++;
    }

    void answered() {
        unanswered--;
    }
}
