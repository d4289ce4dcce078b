package quire.model.metadata;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.ref.SoftReference;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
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
    private static final int TOPIC_SHELVES = ShelfRevisions.SHELVES;

    /** Routes change far more often than topics and tenants, and would spoil all of those if they shared shelves. */
    private static final int SHELVES = TOPIC_SHELVES + RouteTable.SHELVES;

    private static final int DIGEST_BYTES = 16;
    /** Stands for a shelf that the receiver has. A real one holds at least its counts. */
    private static final byte[] SAME = new byte[0];

    public static final CatalogImage EMPTY = of(new Catalog());

    private final List<Shelf> shelves;

    /** It is encoded by the first thread that needs its bytes, and again if the heap has needed their room since. */
    private static final class Shelf {
        private final Supplier<byte[]> encoding;
        private SoftReference<byte[]> encoded = new SoftReference<>(null);
        private byte @Nullable [] digest;

        /** @param rows in any order, but for the routes */
        Shelf(Rows rows) {
            encoding = () -> new ByteWriter().struct(rows.sorted(), Rows::write).toArray();
        }

        Shelf(byte[] bytes) {
            encoding = () -> bytes;
            digest = digestOf(List.of(bytes));
        }

        synchronized byte[] bytes() {
            byte[] bytes = encoded.get();
            if (bytes == null) {
                bytes = encoding.get();
                encoded = new SoftReference<>(bytes);
            }
            return bytes;
        }

        synchronized byte[] digest() {
            if (digest == null) {
                digest = digestOf(List.of(bytes()));
            }
            return digest;
        }
    }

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

        private Rows sorted() {
            return new Rows(
                    topics.stream()
                            .sorted(Comparator.comparingLong(Topic::number))
                            .toList(),
                    tenants.stream().sorted(Comparator.comparing(Tenant::name)).toList(),
                    routes,
                    acls.stream()
                            .sorted(Comparator.comparing(TenantAcls::tenant))
                            .toList(),
                    groups.stream()
                            .sorted(Comparator.comparing(GroupSettings::group))
                            .toList());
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

    private CatalogImage(List<Shelf> shelves) {
        this.shelves = shelves;
    }

    /** Any thread may call it. Rows that change meanwhile spoil their shelves at worst. */
    public static CatalogImage of(Catalog catalog) {
        return new Maker(catalog).image();
    }

    /**
     * Makes one catalog's images, which share the shelves that haven't changed. It only gathers rows: whoever uses an image, on any thread,
     * sorts and encodes them.
     */
    public static final class Maker {
        private final Catalog catalog;
        private final Shelf[] shelves = new Shelf[SHELVES];
        private final long[] shelvedRevisions = new long[TOPIC_SHELVES];
        private @Nullable RouteTable shelvedRoutes;

        public Maker(Catalog catalog) {
            this.catalog = catalog;
        }

        /** Any but the first call is for the catalog's writing thread only. */
        public CatalogImage image() {
            shelveTopicsAndTenants();
            RouteTable routes = catalog.routes();
            for (int shelf = 0; shelf < RouteTable.SHELVES; shelf++) {
                if (shelvedRoutes == null || !routes.sharesShelf(shelf, shelvedRoutes)) {
                    shelves[TOPIC_SHELVES + shelf] =
                            new Shelf(new Rows(List.of(), List.of(), routes.onShelf(shelf), List.of()));
                }
            }
            shelvedRoutes = routes;
            return new CatalogImage(List.of(shelves));
        }

        private void shelveTopicsAndTenants() {
            var changed = new Int2ObjectOpenHashMap<Rows>();
            for (int shelf = 0; shelf < TOPIC_SHELVES; shelf++) {
                if (shelves[shelf] == null
                        || shelvedRevisions[shelf] != catalog.shelves().of(shelf)) {
                    shelvedRevisions[shelf] = catalog.shelves().of(shelf);
                    changed.put(shelf, Rows.toFill());
                }
            }
            if (!changed.isEmpty()) {
                gather(catalog.topics(), ShelfRevisions::shelfOf, changed, Rows::topics);
                gather(catalog.tenants().rows(), row -> ShelfRevisions.shelfOf(row.name()), changed, Rows::tenants);
                gather(catalog.tenants().aclRows(), row -> ShelfRevisions.shelfOf(row.tenant()), changed, Rows::acls);
                gather(catalog.groups().rows(), row -> ShelfRevisions.shelfOf(row.group()), changed, Rows::groups);
                changed.forEach((shelf, rows) -> shelves[shelf] = new Shelf(rows));
            }
        }

        private static <R> void gather(
                Collection<R> all, ToIntFunction<R> shelfOf, Int2ObjectMap<Rows> wanted, Function<Rows, List<R>> list) {
            for (R row : all) {
                if (wanted.get(shelfOf.applyAsInt(row)) instanceof Rows rows) {
                    list.apply(rows).add(row);
                }
            }
        }
    }

    public byte[] encode() {
        return MetadataFormat.large(out -> out.list(shelves, (shelf, o) -> o.bytes(shelf.bytes())));
    }

    /** Takes any bytes. It needs no stored checksum, since a damaged shelf's digest matches nobody's. */
    public static CatalogImage decode(byte[] bytes) {
        try {
            List<Shelf> shelves = MetadataFormat.open(bytes).list(in -> new Shelf(in.bytes()));
            return shelves.size() == SHELVES ? new CatalogImage(shelves) : EMPTY;
        } catch (MalformedException _) {
            return EMPTY;
        }
    }

    public List<byte[]> digests() {
        return shelves.stream().map(Shelf::digest).toList();
    }

    public byte[] fingerprint() {
        return digestOf(digests());
    }

    /** What the holder of an image with these digests lacks of this one. */
    public Difference beyond(List<byte[]> theirs) {
        return beyond(theirs, Integer.MAX_VALUE);
    }

    /** As many of those shelves as fit, and at least one. The receiver asks again for the rest. */
    public Difference beyond(List<byte[]> theirs, int maxBytes) {
        List<byte[]> some = new ArrayList<>();
        long bytes = 0;
        for (int i = 0; i < SHELVES; i++) {
            boolean isHeld = i < theirs.size()
                    && Arrays.equals(theirs.get(i), shelves.get(i).digest());
            byte[] shelf = isHeld || bytes > maxBytes ? SAME : shelves.get(i).bytes();
            some.add(bytes == 0 || bytes + shelf.length <= maxBytes ? shelf : SAME);
            bytes += shelf.length;
        }
        return new Difference(some, fingerprint());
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

    public CatalogImage with(Difference difference) {
        List<Shelf> merged = new ArrayList<>(shelves);
        for (int i = 0; i < Math.min(SHELVES, difference.shelves().size()); i++) {
            byte[] shelf = difference.shelves().get(i);
            if (shelf.length > 0) {
                merged.set(i, new Shelf(shelf));
            }
        }
        return new CatalogImage(merged);
    }

    /** The other image's rows; empty if the difference wasn't taken against this image, or is only a part. */
    public Optional<Rows> rowsWith(Difference difference) {
        CatalogImage merged = with(difference);
        if (!Arrays.equals(merged.fingerprint(), difference.fingerprint())) {
            return Optional.empty();
        }
        Rows rows = Rows.toFill();
        for (Shelf shelf : merged.shelves) {
            Rows shelved = new ByteReader(shelf.bytes()).struct(Rows::read);
            rows.topics().addAll(shelved.topics());
            rows.tenants().addAll(shelved.tenants());
            rows.routes().addAll(shelved.routes());
            rows.groups().addAll(shelved.groups());
            rows.acls().addAll(shelved.acls());
        }
        return Optional.of(rows);
    }

    /** Tenants choose names and settings, so it must be hard to make two shelves collide on purpose. */
    private static byte[] digestOf(List<byte[]> parts) {
        try {
            MessageDigest sha = MessageDigest.getInstance("SHA-256");
            parts.forEach(sha::update);
            return Arrays.copyOf(sha.digest(), DIGEST_BYTES);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }
}
