package quire.kafka.spec;

/** What becomes of a request whose client has gone. The client may have repeated it elsewhere, and gone on. */
public enum OnDisconnect {
    /** It is carried out even if it hasn't started: a producer with acks=0 had no reason to wait. */
    CARRY_OUT,
    /** It isn't started, but does no harm if it is under way. */
    SKIP,
    /**
     * A late copy would undo what its client has done since, so its handler calls {@code RequestContext.requireClient}.
     * The handler starts only once any {@link quire.kafka.LateRequestCheck} is settled.
     */
    CANCEL,
    /**
     * As {@link #CANCEL}, but the handler starts at once, and waits only if the request could undo something. The large
     * look-ups that consumers send behind it are no sign of a hang-up.
     */
    CANCEL_FOR_CONSUMER,
    /** For a command that the controller carries out. It can tell whether the delay matters, so the handler starts at once. */
    CANCEL_AT_CONTROLLER;

    public boolean doesHarmLate() {
        return this != CARRY_OUT && this != SKIP;
    }
}
