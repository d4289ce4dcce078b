package quire.kafka.net;

import quire.kafka.net.share.Share;

/** Tells when one connection's client has been idle for too long, or is too slow with a request or a reply. */
final class StallWatch {
    /** How long a stalled client keeps memory that others need. */
    private static final int SCARCE_STALL_SECONDS = 3;

    /** The default of Java clients' {@code connections.max.idle.ms}. They notice it up to a few seconds late. */
    private static final int CLIENTS_IDLE_SECONDS = 540;

    /** A client that sends a request, or reads a reply, more slowly than this is stalling. */
    private static final int LEAST_BYTES_PER_SECOND = 4096;

    /** How many times as fast a huge request must come while others wait for its turn. */
    private static final int HUGE_REQUEST_HASTE = 128;

    private final Loop loop;
    private final RequestBuffer buffer;
    private final RequestReader reader;
    private final ResponseQueue responses;

    /** When we began to wait for the client to send its next request, or the rest of it. Progress brings it forward. */
    private long waitingSinceSeconds;

    /** Progress that doesn't yet amount to a second. */
    private long uncreditedBytes;

    StallWatch(Loop loop, RequestBuffer buffer, RequestReader reader, ResponseQueue responses) {
        this.loop = loop;
        this.buffer = buffer;
        this.reader = reader;
        this.responses = responses;
        waitingSinceSeconds = loop.seconds();
    }

    /** The client is not to blame for the time so far. */
    void restart() {
        waitingSinceSeconds = loop.seconds();
    }

    /** Before they are added to the inbox. */
    void arrived(int bytes) {
        if (buffer.size() == 0) {
            restart();
        } else if (!reader.holdsOverdraftThatOthersAwait()) {
            credit(bytes / (reader.holdsTurnThatOthersAwait() ? HUGE_REQUEST_HASTE : 1));
        }
    }

    /** Never beyond the present, so that a quick start doesn't pay for a long stall. */
    private void credit(int bytes) {
        uncreditedBytes += bytes;
        waitingSinceSeconds = Math.min(loop.seconds(), waitingSinceSeconds + uncreditedBytes / LEAST_BYTES_PER_SECOND);
        uncreditedBytes %= LEAST_BYTES_PER_SECOND;
    }

    /** Whether a close just now would be a client's own, of a connection that it hasn't needed. */
    boolean hasIdledAsLongAsClientsDo() {
        long idleSeconds = loop.seconds() - waitingSinceSeconds;
        return idleSeconds >= CLIENTS_IDLE_SECONDS - 3 && idleSeconds <= CLIENTS_IDLE_SECONDS + 10;
    }

    /** Asked once a second. */
    boolean isOverdue(boolean needsBytes, Share share, int idleLimitSeconds) {
        long stall = loop.config.limits().stallTimeout().toSeconds();
        long scarceStall = Math.min(stall, SCARCE_STALL_SECONDS);
        if (responses.secondsSlowerThan(LEAST_BYTES_PER_SECOND) > stall
                || (share.replies().isExhausted() && responses.stalledSeconds() > scarceStall)) {
            return true;
        }
        long waited = loop.seconds() - waitingSinceSeconds;
        if (buffer.size() == 0) {
            return responses.isEmpty()
                    && waited
                            > Math.min(
                                    idleLimitSeconds,
                                    loop.config.limits().idleTimeout().toSeconds())
                    && !reader.expectsSilence();
        }
        boolean inTheWay = reader.holdsMemoryThatOthersAwait();
        return needsBytes && waited > (inTheWay ? scarceStall : stall);
    }
}
