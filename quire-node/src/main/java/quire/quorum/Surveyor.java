package quire.quorum;

import java.io.IOException;
import java.net.ConnectException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quire.model.ByteReader;
import quire.model.ByteWriter;

/** Keeps asking one other voter for its {@link Report}: often while something depends on it, otherwise now and then. */
final class Surveyor implements AutoCloseable {
    /** @param isMutual whether the voter finds this very start of the asker at the address that it was given for it */
    record Answer(Report report, boolean isMutual) {
        byte[] encode() {
            return new ByteWriter().struct(report, Report::write).bool(isMutual).toArray();
        }

        /** Earlier versions sent only the report. */
        static Answer decode(byte[] bytes) {
            var in = new ByteReader(bytes);
            return new Answer(in.struct(Report::read), in.isAtEnd() || in.bool());
        }
    }

    private static final long URGENT_MILLIS = 20;
    private static final long PATIENT_MILLIS = 200;
    private static final long SETTLED_MILLIS = 1000;
    /** A wait that lasts is for a person or a machine to come back, and shouldn't cost CPU meanwhile. */
    private static final long URGENT_FOR_MILLIS = 1000;

    private final int voter;
    private final Links links;
    private final Gatekeeper keeper;
    private final Doorbell doorbell = new Doorbell();
    private volatile @Nullable Report latest;
    private volatile boolean gone;
    private volatile boolean closed;
    private volatile long hurriedAtNanos = System.nanoTime();

    Surveyor(int voter, Links links, Gatekeeper keeper) {
        this.voter = voter;
        this.links = links;
        this.keeper = keeper;
    }

    /** @param afterAnswer runs after each attempt, and returns whether this voter is open and has a leader */
    void start(BooleanSupplier afterAnswer) {
        Thread.ofPlatform().daemon().name("quorum-survey-" + voter).start(() -> {
            while (!closed) {
                Answer answer = ask();
                if (answer == null) {
                    keeper.heard(voter, null);
                } else {
                    keeper.heard(voter, answer.report(), answer.isMutual());
                }
                boolean settled = afterAnswer.getAsBoolean();
                long sinceHurried = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - hurriedAtNanos);
                boolean urgent = sinceHurried < URGENT_FOR_MILLIS;
                doorbell.await(urgent ? URGENT_MILLIS : settled ? SETTLED_MILLIS : PATIENT_MILLIS);
            }
        });
    }

    /** A voter has just come or gone. */
    void hurry() {
        hurriedAtNanos = System.nanoTime();
        doorbell.ring();
    }

    /** Whether its host said that it isn't running, as opposed to saying nothing. */
    boolean isGone() {
        return gone;
    }

    /** Whether it was that start of a voter which last answered at this one's address. */
    boolean hasFound(long boot) {
        return latest instanceof Report report && report.boot() == boot;
    }

    private @Nullable Answer ask() {
        try {
            Frame reply = links.call(
                    keeper.request(Frame.Kind.SURVEY, voter, keeper.founders().encode()));
            gone = reply.kind() != Frame.Kind.ANSWER;
            if (gone) {
                return null;
            }
            keeper.stamps().saw(voter, reply.token());
            Answer answer = Answer.decode(reply.body());
            latest = answer.report();
            return answer;
        } catch (IOException | RuntimeException e) {
            gone = e instanceof ConnectException;
            return null;
        }
    }

    @Override
    public void close() {
        closed = true;
        doorbell.ring();
    }
}
