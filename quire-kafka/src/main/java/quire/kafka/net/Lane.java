package quire.kafka.net;

/** One connection's use of one API: its endpoint, and the requests that it has outstanding. */
final class Lane {
    final Route route;
    final Endpoint endpoint;
    private int unanswered;

    Lane(Connection connection, Route route) {
        this.route = route;
        endpoint = route.endpoints().apply(connection.loop, connection.visitor.caller());
    }

    boolean isFull() {
        return unanswered >= route.maxUnanswered();
    }

    void started() {
        unanswered++;
    }

    void answered() {
        unanswered--;
    }
}
