package quire.model.metadata;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quire.model.codec.ByteReader;
import quire.model.codec.ByteWriter;
import quire.model.codec.MalformedException;

/**
 * A catalog's topics, tenants and routes, encoded on a fixed number of shelves, so that whoever has an earlier image needs only the shelves
 * that differ. Shelves are known by their content and never by a version. So an image that is old, damaged, another
 * cluster's or from a history that the controllers have lost is merely less useful.
 */
public final class CatalogImage {
    private static final int TOPIC_SHELVES = 256;

    /** Routes change far more often than topics and tenants, and would spoil all of those if they shared shelves. */
    private static final int SHELVES = TOPIC_SHELVES + RouteTable.SHELVES;

    private static final int DIGEST_BYTES = 16;
    /** Stands for a shelf that the receiver has. A real one holds at least its counts. */
    private static final byte[] SAME = new byte[0];

    public static final CatalogImage EMPTY = of(new Catalog());

    private final List<byte[]> shelves;
    private final List<byte[]> digests;

    /** @param acls those of each of the tenants that has any */
    public record Rows(
            List<Topic> topics,
            List<Tenant> tenants,
            List<Route> routes,
            List<TenantAcls> acls,
            List<GroupSettings> groups) {
        public static final Rows NONE = new Rows(List.of(), List.of(), List.of(), List.of());

        /** Without any group's settings. */
        public Rows(List<Topic> topics, List<Tenant> tenants, List<Route> routes, List<TenantAcls> acls) {
            this(topics, tenants, routes, acls, List.of());
        }

        private static Rows toFill() {
            return new Rows(
                    new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        }

        public void write(ByteWriter out) {
            out.structs(topics, Topic::write)
                    .structs(tenants, Tenant::write)
                    .structs(routes, Route::write)
                    .structs(acls, TenantAcls::write)
                    .structs(groups, GroupSettings::write);
        }

        public static Rows read(ByteReader in) {
            return new Rows(
                    in.structs(Topic::read),
                    in.structs(Tenant::read),
                    in.structs(Route::read),
                    in.structs(TenantAcls::read),
                    in.structs(GroupSettings::read));
        }
    }

    /** @param fingerprint of the whole image that these shelves complete */
    public record Difference(List<byte[]> shelves, byte[] fingerprint) {
        public void write(ByteWriter out) {
            out.list(shelves, (shelf, o) -> o.bytes(shelf)).bytes(fingerprint);
        }

        public static Difference read(ByteReader in) {
            return new Difference(in.list(ByteReader::bytes), in.bytes());
        }

        public int bytes() {
            return shelves.stream()
                            .mapToInt(shelf -> Integer.BYTES + shelf.length)
                            .sum()
                    + fingerprint.length;
        }

        public boolean isEmpty() {
            return shelves.stream().allMatch(shelf -> shelf.length == 0);
        }
    }

    private CatalogImage(List<byte[]> shelves, List<byte[]> digests) {
        this.shelves = shelves;
        this.digests = digests;
    }

    private static CatalogImage ofShelves(List<byte[]> shelves) {
        return new CatalogImage(
                shelves, shelves.stream().map(shelf -> digest(List.of(shelf))).toList());
    }

    /** Any thread may call it. Rows that change meanwhile spoil their shelves at worst. */
    public static CatalogImage of(Catalog catalog) {
        return new Maker(catalog).image();
    }

    /**
     * Makes one catalog's images, encoding again only what has changed since the last. Tenants' traffic changes routes all the
     * time, and a controller does nothing else while it makes an image for a node that is starting.
     */
    public static final class Maker {
        private final Catalog catalog;
        private final byte[][] shelves = new byte[SHELVES][];
        private final byte[][] digests = new byte[SHELVES][];
        private long shelvedRevision = -1;
        private @Nullable RouteTable shelvedRoutes;

        public Maker(Catalog catalog) {
            this.catalog = catalog;
        }

        /** Any but the first call is for the catalog's writing thread only. */
        public CatalogImage image() {
            if (shelvedRevision != catalog.revisionWithoutRoutes()) {
                shelvedRevision = catalog.revisionWithoutRoutes();
                shelveTopicsAndTenants();
            }
            RouteTable routes = catalog.routes();
            for (int shelf = 0; shelf < RouteTable.SHELVES; shelf++) {
                if (shelvedRoutes == null || !routes.sharesShelf(shelf, shelvedRoutes)) {
                    put(TOPIC_SHELVES + shelf, new Rows(List.of(), List.of(), routes.onShelf(shelf), List.of()));
                }
            }
            shelvedRoutes = routes;
            return new CatalogImage(List.of(shelves), List.of(digests));
        }

        private void shelveTopicsAndTenants() {
            List<Rows> rows = IntStream.range(0, TOPIC_SHELVES)
                    .mapToObj(_ -> Rows.toFill())
                    .toList();
            catalog.topics().stream()
                    .sorted(Comparator.comparingLong(Topic::number))
                    .forEach(topic -> rows.get((int) (topic.number() % TOPIC_SHELVES))
                            .topics()
                            .add(topic));
            catalog.tenants().rows().stream()
                    .sorted(Comparator.comparing(Tenant::name))
                    .forEach(
                            tenant -> rows.get(shelfOf(tenant.name())).tenants().add(tenant));
            catalog.tenants().aclRows().stream()
                    .sorted(Comparator.comparing(TenantAcls::tenant))
                    .forEach(row -> rows.get(shelfOf(row.tenant())).acls().add(row));
            catalog.groups()
                    .rows()
                    .forEach(row -> rows.get(shelfOf(row.group())).groups().add(row));
            IntStream.range(0, TOPIC_SHELVES).forEach(shelf -> put(shelf, rows.get(shelf)));
        }

        private static int shelfOf(String name) {
            return Math.floorMod(name.hashCode(), TOPIC_SHELVES);
        }

        private void put(int shelf, Rows rows) {
            shelves[shelf] = new ByteWriter().struct(rows, Rows::write).toArray();
            digests[shelf] = digest(List.of(shelves[shelf]));
        }
    }

    public byte[] encode() {
        return MetadataFormat.start()
                .list(shelves, (shelf, o) -> o.bytes(shelf))
                .toArray();
    }

    /** Takes any bytes. It needs no stored checksum, since a damaged shelf's digest matches nobody's. */
    public static CatalogImage decode(byte[] bytes) {
        try {
            List<byte[]> shelves = MetadataFormat.open(bytes).list(ByteReader::bytes);
            return shelves.size() == SHELVES ? ofShelves(shelves) : EMPTY;
        } catch (MalformedException _) {
            return EMPTY;
        }
    }

    public List<byte[]> digests() {
        return digests;
    }

    public byte[] fingerprint() {
        return digest(digests);
    }

    /** What the holder of an image with these digests lacks of this one. */
    public Difference beyond(List<byte[]> theirs) {
        return new Difference(
                IntStream.range(0, SHELVES)
                        .mapToObj(i -> i < theirs.size() && Arrays.equals(theirs.get(i), digests.get(i))
                                ? SAME
                                : shelves.get(i))
                        .toList(),
                fingerprint());
    }

    /** The topics and tenants on the shelves that the holder of these digests lacks, but for any shelf that is unreadable. */
    public Rows rowsBeyond(List<byte[]> theirs) {
        Rows rows = Rows.toFill();
        for (byte[] shelf : beyond(theirs).shelves().subList(0, TOPIC_SHELVES)) {
            try {
                Rows shelved = shelf.length == 0 ? Rows.NONE : new ByteReader(shelf).struct(Rows::read);
                rows.topics().addAll(shelved.topics());
                rows.tenants().addAll(shelved.tenants());
                rows.acls().addAll(shelved.acls());
                rows.groups().addAll(shelved.groups());
            } catch (MalformedException _) {
                // Another node's copy may be whole.
            }
        }
        return rows;
    }

    /** The other image's rows; empty if the difference wasn't taken against this image. */
    public Optional<Rows> rowsWith(Difference difference) {
        List<byte[]> merged = new ArrayList<>(shelves);
        List<byte[]> mergedDigests = new ArrayList<>(digests);
        for (int i = 0; i < Math.min(SHELVES, difference.shelves().size()); i++) {
            byte[] shelf = difference.shelves().get(i);
            if (shelf.length > 0) {
                merged.set(i, shelf);
                mergedDigests.set(i, digest(List.of(shelf)));
            }
        }
        if (!Arrays.equals(digest(mergedDigests), difference.fingerprint())) {
            return Optional.empty();
        }
        Rows rows = Rows.toFill();
        for (byte[] shelf : merged) {
            Rows shelved = new ByteReader(shelf).struct(Rows::read);
            rows.topics().addAll(shelved.topics());
            rows.tenants().addAll(shelved.tenants());
            rows.routes().addAll(shelved.routes());
            rows.groups().addAll(shelved.groups());
            rows.acls().addAll(shelved.acls());
        }
        return Optional.of(rows);
    }

    /** Tenants choose names and settings, so it must be hard to make two shelves collide on purpose. */
    private static byte[] digest(List<byte[]> parts) {
        try {
            MessageDigest sha = MessageDigest.getInstance("SHA-256");
            parts.forEach(sha::update);
            return Arrays.copyOf(sha.digest(), DIGEST_BYTES);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }
}
