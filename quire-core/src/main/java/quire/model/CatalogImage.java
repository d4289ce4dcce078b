package quire.model;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A catalog's topics, tenants and routes, encoded on a fixed number of shelves, so that whoever has an earlier image needs only the shelves
 * that differ. Shelves are known by their content and never by a version. So an image that is old, damaged, another
 * cluster's or from a history that the controllers have lost is merely less useful.
 */
public final class CatalogImage {
    private static final int TOPIC_SHELVES = 256;

    /** Routes change far more often than topics and tenants, and would spoil all of those if they shared shelves. */
    private static final int ROUTE_SHELVES = 256;

    private static final int SHELVES = TOPIC_SHELVES + ROUTE_SHELVES;
    private static final int DIGEST_BYTES = 16;
    /** Stands for a shelf that the receiver has. A real one holds at least its counts. */
    private static final byte[] SAME = new byte[0];

    public static final CatalogImage EMPTY = of(List.of(), List.of(), List.of());

    private final List<byte[]> shelves;
    private final List<byte[]> digests;

    public record Rows(List<Topic> topics, List<Tenant> tenants, List<Route> routes) {
        static final Rows NONE = new Rows(List.of(), List.of(), List.of());

        private static Rows toFill() {
            return new Rows(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        }

        public void write(ByteWriter out) {
            out.structs(topics, Topic::write).structs(tenants, Tenant::write).structs(routes, Route::write);
        }

        public static Rows read(ByteReader in) {
            return new Rows(in.structs(Topic::read), in.structs(Tenant::read), in.structs(Route::read));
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
        return of(catalog.topics(), catalog.tenants().rows(), catalog.routes().all());
    }

    private static CatalogImage of(Collection<Topic> topics, Collection<Tenant> tenants, List<Route> routes) {
        List<Rows> shelves =
                IntStream.range(0, SHELVES).mapToObj(_ -> Rows.toFill()).toList();
        topics.stream()
                .sorted(Comparator.comparingLong(Topic::number))
                .forEach(topic -> shelves.get((int) (topic.number() % TOPIC_SHELVES))
                        .topics()
                        .add(topic));
        tenants.stream()
                .sorted(Comparator.comparing(Tenant::name))
                .forEach(tenant -> shelves.get(Math.floorMod(tenant.name().hashCode(), TOPIC_SHELVES))
                        .tenants()
                        .add(tenant));
        routes.stream()
                .sorted(Comparator.comparingLong(Route::partitionId))
                .forEach(route -> shelves.get(
                                TOPIC_SHELVES + (int) (Topic.numberOf(route.partitionId()) % ROUTE_SHELVES))
                        .routes()
                        .add(route));
        return ofShelves(shelves.stream()
                .map(shelf -> new ByteWriter().struct(shelf, Rows::write).toArray())
                .toList());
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

    /** What the holder of an image with these digests lacks of this one. */
    public Difference beyond(List<byte[]> theirs) {
        return new Difference(
                IntStream.range(0, SHELVES)
                        .mapToObj(i -> i < theirs.size() && Arrays.equals(theirs.get(i), digests.get(i))
                                ? SAME
                                : shelves.get(i))
                        .toList(),
                digest(digests));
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
