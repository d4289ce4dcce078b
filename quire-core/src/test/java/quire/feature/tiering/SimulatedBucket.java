package quire.feature.tiering;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import quire.feature.tiering.bucket.ClusterRoll;
import quire.model.metadata.Member;
import quire.spi.Bucket;
import quire.spi.BucketException;
import quire.spi.BucketException.Reason;
import quire.spi.Buffers;

/** A bucket in memory, for one thread, that misbehaves as it is told to. It is as slow as the executor that carries its calls. */
public final class SimulatedBucket implements Bucket {
    /** For a node that needs no other to agree on its prefix. */
    public static final ClusterRoll ALONE = new ClusterRoll(Member.placeholder(0), Map.of(), Set.of(0), 1, 1, false);

    public enum Fault {
        /** Down or throttling: the call does nothing. */
        UNAVAILABLE,
        DENIED,
        /** The call fails, but has taken effect. */
        ANSWER_LOST,
        /** A PUT fails, and takes effect at {@link #deliverLatePuts}. */
        LATE_PUT,
        /** A PUT is confirmed, and nothing is kept. */
        PUT_FORGOTTEN,
        FLIPPED_BIT,
        SHORT_READ,
        /** Sound bytes, from elsewhere in this object or another. */
        WRONG_RANGE,
        KEY_UNLISTED
    }

    private static final int HIDDEN_KEYS_PER_PAGE = 16;

    private final RandomGenerator random;
    private final Executor carrier;
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final NavigableMap<String, byte[]> hidden = new TreeMap<>();
    private final Map<String, byte[]> everPut = new TreeMap<>();
    private final Map<String, Integer> readsToCut = new TreeMap<>();
    private final List<Runnable> latePuts = new ArrayList<>();
    private final Map<Fault, Double> faults = new EnumMap<>(Fault.class);
    private Consumer<String> beforeChanging = _ -> {};
    private Consumer<String> beforeDeleting = _ -> {};
    private Runnable onFault = () -> {};
    private Predicate<String> refused = _ -> false;
    private Predicate<String> undeletable = _ -> false;
    private Predicate<String> denied = _ -> false;
    private Predicate<String> unlisted = _ -> false;

    private boolean refusesVersions;
    private long gets;
    private long bytesAskedFor;
    private long puts;

    public SimulatedBucket(RandomGenerator random, Executor carrier) {
        this.random = random;
        this.carrier = carrier;
    }

    public void inject(Fault fault, double shareOfCalls) {
        faults.put(fault, shareOfCalls);
    }

    /** PUTs of these keys fail from now on. */
    public void refuse(Predicate<String> keys) {
        refused = keys;
    }

    /** These keys are never deleted, though the others of a request are. */
    public void protect(Predicate<String> keys) {
        undeletable = keys;
    }

    /** GETs of these keys are denied from now on. */
    public void deny(Predicate<String> keys) {
        denied = keys;
    }

    /** So many of the next GETs of the key come back short. */
    public void cutReads(String key, int count) {
        readsToCut.put(key, count);
    }

    /** Listings leave these keys out from now on. */
    public void unlist(Predicate<String> keys) {
        unlisted = keys;
    }

    /** It keeps versions, and the login may neither list nor delete them. So a deletion only hides an object. */
    public void refuseVersions(boolean refuses) {
        refusesVersions = refuses;
    }

    /** As when somebody deletes the object from a bucket that keeps versions. */
    public void hide(String key) {
        if (objects.remove(key) instanceof byte[] bytes) {
            hidden.put(key, bytes);
        }
    }

    /** The versions of objects that have been deleted, and not erased. */
    public Map<String, byte[]> hidden() {
        return hidden;
    }

    public void heal() {
        refusesVersions = false;
        faults.clear();
    }

    public void deliverLatePuts() {
        latePuts.forEach(Runnable::run);
        latePuts.clear();
    }

    /** The bucket's own, so a test can damage or lose them. */
    public Map<String, byte[]> objects() {
        return objects;
    }

    /** It hears of each key that is asked to be written or deleted. */
    public void beforeChanging(Consumer<String> listener) {
        beforeChanging = listener;
    }

    /** It hears of each key just as its deletion takes effect. */
    public void beforeDeleting(Consumer<String> listener) {
        beforeDeleting = listener;
    }

    public void onFault(Runnable listener) {
        onFault = listener;
    }

    public long puts() {
        return puts;
    }

    public long bytesAskedFor() {
        return bytesAskedFor;
    }

    public long gets() {
        return gets;
    }

    @Override
    public CompletableFuture<Void> put(String key, List<ByteBuffer> parts) {
        var whole = ByteBuffer.allocate(
                parts.stream().mapToInt(ByteBuffer::remaining).sum());
        parts.forEach(part -> whole.put(part.duplicate()));
        puts++;
        beforeChanging.accept(key);
        if (!Arrays.equals(everPut.computeIfAbsent(key, _ -> whole.array().clone()), whole.array())) {
            throw new AssertionError(key + " was written again with other bytes");
        }
        return call(() -> {
            requireUnchanged(key, parts, whole.array());
            if (refused.test(key)) {
                throw new BucketException(Reason.UNAVAILABLE, "refused");
            }
            if (strikes(Fault.LATE_PUT)) {
                latePuts.add(() -> objects.put(key, whole.array()));
                throw new BucketException(Reason.UNAVAILABLE, "timed out");
            }
            if (!strikes(Fault.PUT_FORGOTTEN)) {
                objects.put(key, whole.array());
            }
            return null;
        });
    }

    /** A real PUT reads its bytes for as long as it lasts. */
    private static void requireUnchanged(String key, List<ByteBuffer> parts, byte[] sent) {
        int position = 0;
        for (ByteBuffer part : parts) {
            if (!part.equals(ByteBuffer.wrap(sent, position, part.remaining()))) {
                throw new AssertionError("the bytes of " + key + " changed while they were being sent");
            }
            position += part.remaining();
        }
    }

    @Override
    public CompletableFuture<ByteBuffer> get(String key, long position, int length, Buffers buffers) {
        gets++;
        bytesAskedFor += length;
        return download(key, position, length)
                .thenApply(bytes -> buffers.take(length).put(bytes).flip());
    }

    private CompletableFuture<ByteBuffer> download(String key, long position, int length) {
        return call(() -> {
            if (denied.test(key)) {
                throw new BucketException(Reason.DENIED, key + " is denied");
            }
            byte[] object = objects.get(key);
            if (object == null) {
                throw new BucketException(Reason.NO_SUCH_OBJECT, key + " doesn't exist");
            }
            if (readsToCut.computeIfPresent(key, (_, left) -> left > 0 ? left - 1 : null) != null) {
                return ByteBuffer.allocate(0);
            }
            int from = (int) Math.min(position, object.length);
            if (strikes(Fault.WRONG_RANGE)) {
                object = List.copyOf(objects.values()).get(random.nextInt(objects.size()));
                from = random.nextBoolean() ? Math.min(from, object.length) : random.nextInt(object.length + 1);
            }
            byte[] bytes = Arrays.copyOfRange(object, from, Math.min(from + length, object.length));
            if (bytes.length > 0 && strikes(Fault.FLIPPED_BIT)) {
                bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
            }
            return ByteBuffer.wrap(
                    bytes,
                    0,
                    bytes.length > 0 && strikes(Fault.SHORT_READ) ? random.nextInt(bytes.length) : bytes.length);
        });
    }

    @Override
    public CompletableFuture<List<Listed>> list(String startingWith, String after) {
        return call(() -> objects.tailMap(after, false).entrySet().stream()
                .filter(object -> object.getKey().startsWith(startingWith) && !strikes(Fault.KEY_UNLISTED))
                .filter(object -> !unlisted.test(object.getKey()))
                .limit(MAX_KEYS)
                .map(object -> new Listed(object.getKey(), object.getValue().length))
                .toList());
    }

    /** Its pages are short, so that small buckets have several. */
    @Override
    public CompletableFuture<HiddenPage> listHidden(String startingWith, String after) {
        return call(() -> {
            List<String> keys = hidden.tailMap(after, false).keySet().stream()
                    .filter(key -> key.startsWith(startingWith) && !objects.containsKey(key) && !refusesVersions)
                    .limit(HIDDEN_KEYS_PER_PAGE)
                    .toList();
            return new HiddenPage(keys, keys.size() < HIDDEN_KEYS_PER_PAGE ? "" : keys.getLast());
        });
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
        keys.forEach(beforeChanging);
        return call(() -> {
            keys.forEach(beforeDeleting);
            keys.stream().filter(undeletable.negate()).forEach(this::hide);
            List<String> left =
                    keys.stream().filter(undeletable.or(_ -> refusesVersions)).toList();
            keys.stream().filter(key -> !left.contains(key)).forEach(hidden::remove);
            if (!left.isEmpty()) {
                throw new BucketException(Reason.DENIED, "protected", left);
            }
            return null;
        });
    }

    /** Its keys are those of the whole store. */
    @Override
    public Bucket under(String prefix) {
        return prefix.isEmpty() ? this : new PrefixedBucket(this, prefix);
    }

    private <T> CompletableFuture<T> call(Supplier<T> effect) {
        return CompletableFuture.supplyAsync(
                () -> {
                    failIf(Fault.UNAVAILABLE, Reason.UNAVAILABLE);
                    failIf(Fault.DENIED, Reason.DENIED);
                    T result = effect.get();
                    failIf(Fault.ANSWER_LOST, Reason.UNAVAILABLE);
                    return result;
                },
                carrier);
    }

    private void failIf(Fault fault, Reason reason) {
        if (strikes(fault)) {
            throw new BucketException(reason, "injected " + fault);
        }
    }

    private boolean strikes(Fault fault) {
        boolean strikes = faults.containsKey(fault) && random.nextDouble() < faults.getOrDefault(fault, 0.0);
        if (strikes) {
            onFault.run();
        }
        return strikes;
    }
}
