package quire.kafka.net;

import quire.kafka.net.share.RequestPace;
import quire.kafka.net.share.Share;

/** Tells when one connection's client has been idle for too long, or is too slow with a request or a reply. */
final class StallWatch {
    /** The default of Java clients' {@code connections.max.idle.ms}. They notice it up to a few seconds late. */
    private static final int CLIENTS_IDLE_SECONDS = 540;

    private final Loop loop;
    private final RequestBuffer buffer;
    private final RequestReader reader;
    private final ResponseQueue responses;
    private final RequestPace pace;

    StallWatch(Loop loop, RequestBuffer buffer, RequestReader reader, ResponseQueue responses) {
        this.loop = loop;
        this.buffer = buffer;
        this.reader = reader;
        this.responses = responses;
        pace = new RequestPace(loop::seconds, loop.config.limits().stallTimeout());
    }

    /** The client is not to blame for the time so far. */
    void restart() {
        pace.restart();
    }

    /** Before they are added to the inbox. */
    void arrived(int bytes) {
        if (buffer.size() == 0) {
            restart();
        } else {
            pace.arrived(bytes, reader.memory());
        }
    }

    /** Whether a close just now would be a client's own, of a connection that it hasn't needed. */
    boolean hasIdledAsLongAsClientsDo() {
        long idleSeconds = pace.waitedSeconds();
        return idleSeconds >= CLIENTS_IDLE_SECONDS - 3 && idleSeconds <= CLIENTS_IDLE_SECONDS + 10;
    }

    /** Asked once a second. */
    boolean isOverdue(boolean needsBytes, Share share, int idleLimitSeconds) {
        if (responses.isOverdue(share.replies().isExhausted())) {
            return true;
        }
        if (buffer.size() == 0) {
            return responses.isEmpty()
                    && pace.waitedSeconds()
                            > Math.min(
                                    idleLimitSeconds,
                                    loop.config.limits().idleTimeout().toSeconds())
                    && !reader.expectsSilence();
        }
        return needsBytes && pace.isOverdue(reader.memory());
    }
}
