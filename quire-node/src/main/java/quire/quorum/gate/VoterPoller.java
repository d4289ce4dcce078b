package quire.quorum.gate;

import java.io.IOException;
import java.net.ConnectException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.quorum.WakeUpSignal;
import quire.quorum.transport.QuorumFrame;
import quire.quorum.transport.VoterLinks;

/** Keeps asking one other voter for its {@link VoterReport}: often while something depends on it, otherwise now and then. */
public final class VoterPoller implements AutoCloseable {
    /** @param isMutual whether the voter finds this very start of the asker at the address that it was given for it */
    public record Answer(VoterReport report, boolean isMutual) {
        public byte[] encode() {
            return new ByteWriter()
                    .struct(report, VoterReport::write)
                    .bool(isMutual)
                    .toArray();
        }

        static Answer decode(byte[] bytes) {
            var in = new ByteReader(bytes);
            return new Answer(in.struct(VoterReport::read), in.bool());
        }
    }

    private static final long URGENT_MILLIS = 20;
    private static final long PATIENT_MILLIS = 200;
    private static final long SETTLED_MILLIS = 1000;
    /** A wait that lasts is for a person or a machine to come back, and shouldn't cost CPU meanwhile. */
    private static final long URGENT_FOR_MILLIS = 1000;

    private final int voter;
    private final VoterLinks links;
    private final VoteGateDriver gateDriver;
    private final WakeUpSignal wakeUp = new WakeUpSignal();
    private volatile @Nullable VoterReport latest;
    private volatile boolean gone;
    private volatile boolean closed;
    private volatile long hurriedAtNanos = System.nanoTime();

    public VoterPoller(int voter, VoterLinks links, VoteGateDriver gateDriver) {
        this.voter = voter;
        this.links = links;
        this.gateDriver = gateDriver;
    }

    /** @param afterAnswer runs after each attempt, and returns whether this voter is open and has a leader */
    public void start(BooleanSupplier afterAnswer) {
        Thread.ofPlatform().daemon().name("quorum-survey-" + voter).start(() -> {
            while (!closed) {
                Answer answer = ask();
                if (answer == null) {
                    gateDriver.heard(voter, null);
                } else {
                    gateDriver.heard(voter, answer.report(), answer.isMutual());
                }
                boolean settled = afterAnswer.getAsBoolean();
                long sinceHurried = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - hurriedAtNanos);
                boolean urgent = sinceHurried < URGENT_FOR_MILLIS;
                wakeUp.await(urgent ? URGENT_MILLIS : settled ? SETTLED_MILLIS : PATIENT_MILLIS);
            }
        });
    }

    /** A voter has just come or gone. */
    public void hurry() {
        hurriedAtNanos = System.nanoTime();
        wakeUp.ring();
    }

    /** Whether its host said that it isn't running, as opposed to saying nothing. */
    public boolean isGone() {
        return gone;
    }

    /** Whether it was that start of a voter which last answered at this one's address. */
    public boolean hasFound(long boot) {
        return latest instanceof VoterReport report && report.boot() == boot;
    }

    private @Nullable Answer ask() {
        try {
            QuorumFrame reply = links.call(gateDriver.surveyOf(voter));
            gone = reply.kind() != QuorumFrame.Kind.ANSWER;
            if (gone) {
                return null;
            }
            gateDriver.stamps().saw(voter, reply.token());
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
        wakeUp.ring();
    }
}
