package quire.feature.queues;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import quire.spi.LinkRoom;

/** Another node's request about an SQS queue, from its arrival at the leader until its answer. */
final class ServedCall {
    /** The node that asks. */
    final int from;

    final SqsMessage.Envelope envelope;

    /** For its reply. */
    long permit = Permits.NONE;

    private final LinkRoom links;
    private final BiConsumer<ServedCall, SqsAnswer> reply;
    private LinkRoom.@Nullable Booking booking;
    private boolean awaitsRoom;
    private boolean mayHaveEffect;
    private boolean isWithdrawn;
    private boolean isAnswered;

    ServedCall(int from, SqsMessage.Envelope envelope, LinkRoom links, BiConsumer<ServedCall, SqsAnswer> reply) {
        this.from = from;
        this.envelope = envelope;
        this.links = links;
        this.reply = reply;
    }

    /** From now on a refusal leaves the asker in doubt. */
    void beginEffect() {
        mayHaveEffect = true;
    }

    boolean mayHaveEffect() {
        return mayHaveEffect;
    }

    void withdraw() {
        isWithdrawn = true;
        answer(SqsResult.UNAVAILABLE);
    }

    /** Whatever it had hidden has then been given back. */
    boolean isWithdrawn() {
        return isWithdrawn;
    }

    boolean isAnswered() {
        return isAnswered;
    }

    boolean awaitsRoom() {
        return awaitsRoom;
    }

    /**
     * Whether the link to the asker will take a reply of this size. That room is then kept until the answer.
     *
     * @param onRoom is run once there is room, if there is none now
     */
    boolean bookRoom(String tenant, int bytes, Runnable onRoom) {
        if (booking != null || bytes <= SqsMessage.SMALL_BYTES) {
            return true;
        }
        links.book(from, tenant, bytes, () -> !isAnswered, granted -> {
            booking = granted;
            if (awaitsRoom) {
                awaitsRoom = false;
                onRoom.run();
            }
        });
        awaitsRoom = booking == null;
        return !awaitsRoom;
    }

    void answer(SqsResult result) {
        answer(SqsAnswer.of(result));
    }

    /** Only the first answer counts. */
    void answer(SqsAnswer answer) {
        if (!isAnswered) {
            isAnswered = true;
            reply.accept(this, answer);
            if (booking != null) {
                booking.release();
            }
        }
    }
}
