package quire.system.neighbours.quiet;

/** What the quiet tenant does, how often, and the p99 that it is promised. */
public enum Operation {
    WRITE("write", 100, 100),
    /** Timed from when its write was due. */
    FRESH_READ("fresh", 100, 100),
    OLD_READ("old", 100, 100),
    COMMIT("commit", 100, 100),
    LOGIN("login", 40, 1000),
    LIST_TOPICS("topics", 30, 1000),
    LIST_GROUPS("groups", 30, 1000),
    CREATE_TOPIC("create", 30, 1000);

    public final String heading;
    public final int perSecond;
    public final int limitMillis;

    Operation(String heading, int perSecond, int limitMillis) {
        this.heading = heading;
        this.perSecond = perSecond;
        this.limitMillis = limitMillis;
    }
}
