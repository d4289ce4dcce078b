package quire.security;

import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;

/** Picks the logins that the audit log tells of, since clients reconnect all day and each HTTP request logs in. */
public final class RecentLogins {
    private static final long REPEAT_AFTER_NANOS = TimeUnit.MINUTES.toNanos(10);
    private static final int MAX_REMEMBERED = 50_000;

    /** Or a tenant with many addresses could fill the log. */
    private static final int NETWORKS_PER_LOGIN = 32;

    private record Told(long sinceNanos, LongSet networks) {}

    private final LinkedHashMap<String, Told> byLogin = new LinkedHashMap<>();

    /** For a login that has succeeded. */
    public void record(String login, InetAddress from, String action) {
        if (isNews(login, from, System.nanoTime())) {
            Audit.record(login, from.getHostAddress(), action, "done");
        }
    }

    synchronized boolean isNews(String login, InetAddress from, long nowNanos) {
        Told told = byLogin.get(login);
        if (told == null || nowNanos - told.sinceNanos >= REPEAT_AFTER_NANOS) {
            told = new Told(nowNanos, new LongArraySet(1));
            byLogin.putLast(login, told);
            if (byLogin.size() > MAX_REMEMBERED) {
                byLogin.pollFirstEntry();
            }
        }
        return told.networks.size() < NETWORKS_PER_LOGIN && told.networks.add(Logins.networkOf(from));
    }
}
