package quire.sqs;

import org.jspecify.annotations.Nullable;
import quire.kafka.net.HttpSocket;
import quire.kafka.net.share.RequestMemory;
import quire.security.admission.UnauthenticatedConnection;

/**
 * Finds room for the body of a request that names a tenant's key, on a connection that has yet to show a right signature. A signature
 * covers the body, so that has to be read first. Key ids aren't secret, so it takes nothing of the tenant's: no connection, no quota,
 * and none of the memory that its proved requests use. For the connection's loop.
 *
 * <p>Whoever knows the id can fill the memory for such bodies. A body that finds no room is therefore hashed and dropped. That still
 * proves the connection, and the client's retry is the tenant's.
 */
final class UnprovedRequest {
    /** Leaves an unauthenticated connection most of its time. */
    private static final int PATIENCE_MILLIS = SqsCall.PATIENCE_MILLIS / 2;

    private final HttpSocket socket;
    private final String tenant;
    private final int bodyBytes;
    private final RequestBody body;
    private final Runnable read;
    private RequestMemory.@Nullable Reservation memory;
    private Runnable cancelTimer = () -> {};

    /** @param read runs once the body may be read */
    UnprovedRequest(HttpSocket socket, String tenant, int bodyBytes, RequestBody body, Runnable read) {
        this.socket = socket;
        this.tenant = tenant;
        this.bodyBytes = bodyBytes;
        this.body = body;
        this.read = read;
    }

    /** A small body is within what any unauthenticated connection may send. */
    void begin() {
        if (bodyBytes <= Admission.LARGEST_BUT_SENDS_BYTES) {
            read.run();
            return;
        }
        UnauthenticatedConnection.on(socket.channel()).allowLargeRequest();
        body.hashAsItComes();
        memory = socket.shares().join(tenant).unproved().reservation(this::reserve);
        cancelTimer = socket.loop().after(PATIENCE_MILLIS, () -> {
            end();
            body.stopKeeping();
            read.run();
        });
        reserve();
    }

    private void reserve() {
        if (memory != null && memory.tryGrowTo(bodyBytes)) {
            cancelTimer.run();
            read.run();
        }
    }

    RequestMemory.@Nullable Reservation memory() {
        return memory;
    }

    /** Once its tenant holds the body, or nobody does. */
    void end() {
        cancelTimer.run();
        if (memory != null) {
            memory.release();
            memory = null;
            socket.shares().leave(tenant);
        }
    }
}
