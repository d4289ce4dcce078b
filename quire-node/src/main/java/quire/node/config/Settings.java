package quire.node.config;

import java.net.InetAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import quire.controller.placement.PoolLayout;
import quire.input.HostPort;
import quire.input.InputException;
import quire.input.PropertiesFile;
import quire.input.TextFile;
import quire.model.metadata.Topic;
import quire.spi.BucketSettings;

/**
 * Every setting of a node, and the values that one node was given. After adding one, regenerate the reference with
 * {@code bin/quire settings > docs/reference/configuration.md}.
 */
public final class Settings {
    private static final SortedMap<String, Setting<?>> KNOWN = new TreeMap<>();

    public static final Setting<String> BIND = define(Setting.optional(
            "bind",
            "a name or an IP address",
            HostPort::tryParseHost,
            "The address to listen on. If unset, a loopback `--host` is bound as given, and any other listens on all"
                    + " interfaces. A machine's own name isn't taken for loopback when the other controllers are on other machines,"
                    + " even if `/etc/hosts` maps it to 127.0.1.1."));

    /**
     * {@code scram} keeps strangers out and tenants apart. It is off because it needs certificates and logins that only
     * an operator can supply; a node that isn't on loopback won't start until one has chosen. Turn it on, with {@link
     * #SECURITY_DIR}, unless all who can reach the ports are trusted. It added 20% to the nodes' CPU at 150,000
     * messages a second, and 2.2 to 3.0 ms of CPU for each login. See journal/decisions/boringssl.md and
     * journal/experiments/cost-of-security.md.
     */
    public static final Setting<String> AUTH = define(
            Setting.choice(
                    "auth",
                    "",
                    List.of("scram", "none"),
                    "`scram` puts TLS on every port and requires a login or a node's certificate; see [security.md](../operate/security.md). With `none`, whoever reaches the ports can read, write and administer. Unless `--host` and `bind` are loopback addresses, one must be given."));

    public static final Setting<String> SECURITY_DIR = define(
            Setting.text(
                    "security.dir",
                    "",
                    "With `auth=scram`, the folder of certificates and operators' logins. Changes to its files take effect without a restart."));

    public static final Setting<String> SECURITY_TLS = define(
            Setting.choice(
                    "security.tls",
                    "boringssl",
                    List.of("boringssl", "jdk"),
                    "The TLS library, for `auth=scram` and for a bucket over HTTPS. Where BoringSSL can't be used, the JDK's stands in, and the node says so as it starts."));

    /**
     * Lets the HTTP port be reached by other names. It is empty because a node can't know them, and answering to any
     * name would let a web page reach the port under its own. Set it when a load balancer or an alias is in front. No
     * gain or cost was measured, and it has no journal entry.
     */
    public static final Setting<String> HTTP_HOSTS = define(Setting.text(
            "http.hosts",
            "",
            "More names, with commas between them, by which the HTTP port may be reached, such as a load balancer's."
                    + " Addresses, localhost, `--host` and the names in the node's certificates always work."));

    /**
     * Behind a front door, clients with default settings wrote again 3.2 to 4.8 s after their node froze or was cut
     * off; without one, Java waited 30 s and librdkafka the whole 48 s. It is off because it needs HAProxy to be
     * running, which in a trial took 0.5 of a core beside the nodes' 2.6. Turn it on, with {@link #FRONT_DOOR_PROXIES},
     * wherever clients can't be made to shorten their timeouts. See journal/bugs/reads/default-clients-and-a-frozen-leader.md.
     */
    public static final Setting<String> FRONT_DOOR = define(Setting.optional(
            "front.door",
            "HOST:PORT",
            text -> HostPort.tryParse(text).map(_ -> text),
            "`HOST:PORT` of a [front door](../operate/front-door.md). Clients are told that node N is at HOST, on port"
                    + " PORT + N, instead of at its own address. It needs `front.door.proxies`."));

    public static final Setting<String> FRONT_DOOR_PROXIES = define(Setting.optional(
            "front.door.proxies",
            "IP addresses",
            text -> Optional.of(text).filter(_ -> HostPort.items(text).stream().allMatch(Settings::isIpAddress)),
            "The IP addresses, with commas between them, from which front doors connect. On the client port they must"
                    + " begin with a PROXY header, which is believed. Nobody else may send one."));

    /**
     * Keeps a journal writable when a whole rack fails; that gain was not measured. It is unset because a node can't
     * find out where it stands. Set it on every node if some share power or switches. In a model of 30 nodes, three
     * racks made a lost node's rebuild take 60 s instead of 50. See journal/decisions/the-pool-of-journals.md.
     */
    public static final Setting<String> RACK = define(Setting.text(
            "rack", "", "The node's rack or zone. A journal's replicas go to different racks where they can."));

    /**
     * A fixed number of journals lets a cluster have fewer, and an idle one cost less: a build with 30 journals on
     * three nodes took 0.026 of a core each, and the next, with 75, took 0.030. The setting itself was not measured. It
     * is off because new nodes must then copy history, and {@link #REPLICATION_WIDTH} doesn't apply: in a model of 30
     * nodes, three lost disks then lost data in 11% of cases instead of 0.7%. Set it for tests and experiments. See
     * journal/decisions/the-pool-of-journals.md.
     */
    public static final Setting<Integer> JOURNALS = define(Setting.integer(
            "journals",
            0,
            0,
            10_000,
            "How many journals the cluster has in all. Leave it at 0, which gives each node ten quiet and five hot ones as it"
                    + " joins. With any other number, new nodes copy replicas from old ones instead."));

    public static final Setting<Integer> GROUP_JOURNALS = define(
            Setting.integer(
                    "group.journals.min",
                    PoolLayout.GROUP_JOURNALS,
                    1,
                    1000,
                    "The cluster's first group makes a group journal for each node, or this many if that is more. Only so many nodes can"
                            + " ever coordinate groups, so raise it beforehand if the cluster will grow further. Unused if `journals` is set."));

    public static final Setting<Integer> REPLICATION_WIDTH = define(Setting.integer(
            "replication.width",
            4,
            0,
            16,
            "How many different nodes follow the journals that one node leads, in pairs; 0 is any number, as it is when"
                    + " `journals` is set. It applies to journals as they are made or repaired."));

    public static final Setting<Integer> CLIENT_THREADS = define(Setting.integer(
            "clients.threads",
            0,
            0,
            64,
            "The event loops that serve Kafka clients; 0 gives one for every two cores, and four at most. A node"
                    + " whose share of the machine is one core or less gets one."));

    public static final Setting<Integer> BUSY_TURN_US = define(
            Setting.integer(
                    "busy.turn.us",
                    -1,
                    -1,
                    10_000,
                    "Microseconds for which a busy event loop gathers work before it serves it. That saves CPU, and adds about three"
                            + " times as long to a write. With -1, a node with two cores or fewer uses 2000, or 4000 if its share of a machine"
                            + " is one core or less. A larger node uses up to 1000, and only while its cores are over 60% busy."));

    /**
     * Spares applications creating their topics; that gain was not measured. It is off because a mistyped name would
     * become a topic, a client that is still running would bring a deleted one back, and neither reaches the audit log.
     * Turn it on for development, or for applications that rely on it. It has no journal entry.
     */
    public static final Setting<Boolean> TOPICS_AUTO_CREATE = define(Setting.flag(
            "topics.auto.create",
            false,
            "Creates a topic when a client first asks for it. `quire cluster up` turns this on."));

    public static final Setting<Integer> TOPICS_DEFAULT_PARTITIONS = define(Setting.integer(
            "topics.default.partitions",
            1,
            1,
            Topic.MAX_PARTITIONS,
            "The partitions of a topic whose creator didn't say how many."));

    public static final Setting<Integer> FAILURE_SILENCE_MS = define(
            Setting.integer(
                    "failure.silence.ms",
                    1500,
                    600,
                    60_000,
                    "How long a node may be silent before the controller moves its journals. A node whose process has ended is noticed at once. Read by controllers."));

    public static final Setting<Integer> REBUILD_GRACE_SECONDS = define(
            Setting.integer(
                    "rebuild.grace.seconds",
                    600,
                    1,
                    Integer.MAX_VALUE,
                    "How long a node may be down before its replicas are rebuilt on other nodes. With a bucket, which makes rebuilds cheap, the default is 180. Read by controllers."));

    /** Longer than a reboot, since a rebuild costs the other replicas the messages that they have locally. */
    private static final int GRACE_SECONDS_WITH_A_BUCKET = 180;

    public static final Setting<Integer> CONTROLLER_REPLACE_SECONDS = define(
            Setting.integer(
                    "controller.replace.seconds",
                    30,
                    0,
                    Integer.MAX_VALUE,
                    "How long a controller may be down before another node takes its place. With 0, only `quire controller set` changes the controllers. Read by controllers."));

    public static final Setting<Integer> CATCH_UP_MB_PER_SECOND = define(
            Setting.integer(
                    "catch.up.mb.per.second",
                    400,
                    1,
                    100_000,
                    "The most that this node copies from others when it is behind. Keep it well above what the node is sent at peak. A journal that can't commit without it is not held back."));

    public static final Setting<String> LOG_LEVEL = define(
            Setting.choice(
                    "log.level",
                    "",
                    List.of("debug", "info", "warn", "error"),
                    "How much the node logs. If unset, it is `$QUIRE_LOG`, or else `info`. Audit records are logged at every level."));

    public static final Setting<Integer> WINDOW_BYTES = define(
            Setting.integer(
                    "window.bytes",
                    16 << 20,
                    64 << 10,
                    64 << 20,
                    "What busy tenants share of data appended but not yet committed, once for this node's hot journals and once for its others; one tenant or journal takes half at most. It uses less where more would only delay commits. Raise it where nodes are far apart."));

    /**
     * Leaves room on the disk for others; that gain was not measured. It is off because a node usually has its disk to
     * itself, and watches the free space anyway. Set it where the disk is shared. It has no journal entry of its own;
     * journal/decisions/sharing-the-last-of-a-disk.md tells what happens near the limit.
     */
    public static final Setting<Long> DISK_MAX_BYTES = define(
            Setting.number(
                    "disk.max.bytes",
                    0,
                    0,
                    Long.MAX_VALUE,
                    "The most that this node's journals may take of its disk; 0 allows all of it. Writes are refused, retriably, an eighth short of it, but by 16 MiB at least and 256 MiB at most."));

    /**
     * With a bucket, disks keep an hour instead of the whole retention, which at list prices makes a week's storage cost an eighth as
     * much. It is off because only an operator can supply one. Set it wherever messages are kept for more than a few hours. See
     * journal/decisions/objects-in-the-bucket.md.
     */
    public static final Setting<String> BUCKET_NAME = define(
            Setting.optional(
                    "bucket.name",
                    "a bucket's name, with no slash",
                    text -> Optional.of(text).filter(name -> name.matches("[A-Za-z0-9._-]{1,255}")),
                    "The [bucket](../operate/bucket.md) that keeps old messages and backups. It needs `bucket.endpoint` and `bucket.credentials`."));

    public static final Setting<String> BUCKET_ENDPOINT = define(Setting.optional(
            "bucket.endpoint",
            "an http:// or https:// address",
            text -> Optional.of(text).filter(Settings::isWebAddress),
            "The bucket's S3-compatible server, such as `https://s3.eu-west-1.amazonaws.com`."));

    public static final Setting<String> BUCKET_PREFIX = define(
            Setting.text(
                    "bucket.prefix",
                    "",
                    "The folder of the bucket that this cluster writes to. Each cluster needs its own, and keeps it for good."));

    public static final Setting<String> BUCKET_REGION = define(new Setting<>(
            "bucket.region",
            "us-east-1",
            "a region's name",
            "The region that requests to the bucket are signed for.",
            text -> Optional.of(text).filter(name -> name.matches("[A-Za-z0-9_-]+"))));

    public static final Setting<String> BUCKET_CREDENTIALS = define(
            Setting.text(
                    "bucket.credentials",
                    "",
                    "A file with the bucket's keys, in the format of AWS's `credentials`. Changes to it take effect without a restart."));

    public static final Setting<String> BUCKET_KEY = define(
            Setting.text(
                    "bucket.key",
                    "",
                    "A file with the secret that encrypts the catalog's [backups](../operate/backup.md), as from `openssl rand -hex 32`. A bucket needs one with `auth=scram`. Keep a copy elsewhere: no restore works without it."));

    public static final Setting<Integer> BUCKET_LOCAL_SECONDS = define(
            Setting.integer(
                    "bucket.local.seconds",
                    3600,
                    0,
                    Integer.MAX_VALUE,
                    "How long messages stay on the nodes' disks. They stay longer if they aren't in the bucket yet, and go sooner if a disk is filling."));

    public static final Setting<Integer> BUCKET_SAMPLE_BLOCKS = define(
            Setting.integer(
                    "bucket.sample.blocks",
                    BucketSettings.USUAL_SAMPLE_BLOCKS,
                    0,
                    64,
                    "How many blocks each journal's leader [reads back at random](../internals/tiering.md#samples) in a round, which by default is every ten minutes. With 0, only readers and `quire tier verify` notice damaged messages."));

    public static final Setting<Integer> BUCKET_UPLOAD_SECONDS = define(
            Setting.integer(
                    "bucket.upload.seconds",
                    300,
                    1,
                    86_400,
                    "How long a message may wait for its upload. Halving it doubles a quiet cluster's requests to the bucket."));

    public static final Settings DEFAULTS = new Settings(Map.of());

    private final Map<Setting<?>, Object> values;

    private Settings(Map<Setting<?>, Object> values) {
        this.values = values;
    }

    /** In order of their keys. */
    public static Collection<Setting<?>> known() {
        return List.copyOf(KNOWN.values());
    }

    @SuppressWarnings("unchecked") // Each value came from its own setting's parser.
    public <T> T get(Setting<T> setting) {
        return (T) values.getOrDefault(setting, setting.defaultValue());
    }

    public int rebuildGraceSeconds() {
        return values.containsKey(REBUILD_GRACE_SECONDS) || get(BUCKET_NAME).isEmpty()
                ? get(REBUILD_GRACE_SECONDS)
                : GRACE_SECONDS_WITH_A_BUCKET;
    }

    /** @throws InputException naming the first setting that is unknown or invalid */
    public Settings with(Map<String, String> overrides) {
        var merged = new HashMap<>(values);
        new TreeMap<>(overrides).forEach((key, text) -> {
            Setting<?> setting = KNOWN.get(key);
            if (setting == null) {
                throw new InputException("unknown setting '" + key + "'; `quire settings` lists them all");
            }
            merged.put(setting, setting.parse(text.strip()));
        });
        return new Settings(merged);
    }

    /** The same from a file of {@code key=value} lines. */
    public Settings withFile(Path path) {
        PropertiesFile file = PropertiesFile.of(TextFile.read(path)).requireNoConflict();
        Settings settings = this;
        for (PropertiesFile.Entry entry : file.entries()) {
            try {
                settings = settings.with(Map.of(entry.key(), entry.value()));
            } catch (InputException e) {
                throw file.source().error(entry.line(), Objects.toString(e.getMessage()));
            }
        }
        return settings;
    }

    /** No name will do for a proxy, since whoever could change what it resolves to could then pass for any client. */
    private static boolean isIpAddress(String text) {
        try {
            var _ = InetAddress.ofLiteral(text);
            return true;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private static boolean isWebAddress(String text) {
        try {
            var address = new URI(text);
            return text.matches("https?://[^@?#]+")
                    && address.getHost() != null
                    && address.getPort() <= HostPort.HIGHEST_PORT;
        } catch (URISyntaxException _) {
            return false;
        }
    }

    private static <T> Setting<T> define(Setting<T> setting) {
        KNOWN.put(setting.key(), setting);
        return setting;
    }
}
