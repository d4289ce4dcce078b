package quire.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quire.feature.tiering.bucket.HiddenKeys;
import quire.feature.tiering.bucket.PrefixOwner;
import quire.feature.tiering.object.Extent;
import quire.feature.tiering.object.ObjectName;
import quire.feature.tiering.object.ObjectReader;
import quire.feature.tiering.object.ObjectWriter;
import quire.feature.tiering.object.PieceKey;
import quire.model.entry.BatchBytes;
import quire.model.entry.CommittedBatch;
import quire.security.TlsLibrary;
import quire.spi.Bucket;
import quire.spi.BucketException;
import quire.spi.BucketException.Reason;
import quire.spi.Buffers;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** Against the real server of bin/s3-server, and against small ones that misbehave. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class S3BucketTest {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
    private static final Duration DEADLINE = Duration.ofSeconds(60);

    @TempDir
    static Path folder;

    private final List<AutoCloseable> opened = new CopyOnWriteArrayList<>();
    private int port;

    @BeforeAll
    @Timeout(300)
    void startServer() throws IOException, InterruptedException {
        try (var free = new ServerSocket(0, 1, LOOPBACK)) {
            port = free.getLocalPort();
        }
        Path log = folder.resolve("log");
        Process server = new ProcessBuilder("../bin/s3-server", folder.toString(), "" + port)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        opened.add(() -> server.destroyForcibly().waitFor());
        Bucket probe = open(port, "quire", "", "local-secret", DEADLINE);
        while (catchThrowable(() -> probe.list("", "").join()) != null) {
            assertThat(server.isAlive()).as(Files.readString(log)).isTrue();
            Thread.sleep(200);
        }
    }

    @AfterAll
    void stopAll() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    @Test
    void aFullSizedObjectReadsBackWhole() {
        var random = new SplittableRandom(1);
        var writer = new ObjectWriter(new ObjectName(1, 2, 3, 4, 5), ObjectWriter.BLOCK_BYTES);
        List<byte[]> sent = new ArrayList<>();
        for (int offset = 0; writer.sizeBytes() < 64 << 20; offset++) {
            byte[] body = new byte[16_000];
            random.nextBytes(body);
            sent.add(BatchBytes.around(body, 1, offset).array());
            new BatchBytes(sent.getLast()).stamp(offset, 1);
            writer.add(
                    new PieceKey(1 << 20, 0),
                    new CommittedBatch(
                            1 << 20, offset, (long) offset * sent.getLast().length, new BatchBytes(sent.getLast())));
        }
        ObjectWriter.Written written = writer.finish();
        Bucket bucket = open("large");
        var reader = new ObjectReader(bucket);

        written.object().upload(bucket).join();
        assertThat(reader.directory(written.object().name(), written.object().sizeBytes())
                        .join())
                .isEqualTo(written.extents());

        Extent extent = written.extents().getFirst();
        for (int offset = 0; offset < sent.size(); ) {
            for (CommittedBatch batch : reader.read(extent, offset, 4 << 20).join()) {
                assertThat(ByteBuffer.wrap(batch.bytes().array())).isEqualTo(ByteBuffer.wrap(sent.get(offset++)));
            }
        }
        assertThat(bucket.list("", "").join())
                .singleElement()
                .returns(written.object().name().key(), Bucket.Listed::key)
                .returns((long) written.object().sizeBytes(), Bucket.Listed::sizeBytes);
    }

    @Test
    void aListingGoesOnFromItsLastKeyAndShowsNeitherDeletedKeysNorAnotherPrefixes() {
        Bucket bucket = open("/listed/");
        List<String> keys = IntStream.range(0, 30).mapToObj("a/%02d"::formatted).toList();
        keys.forEach(key -> bucket.put(key, List.of(ByteBuffer.allocate(3))).join());
        open("listed-too").put("a/00", List.of(ByteBuffer.allocate(1))).join();

        bucket.delete(List.of("a/20", "a/21", "a/absent")).join();

        assertThat(bucket.list("", "").join()).hasSize(28);
        assertThat(bucket.list("a/", "a/18").join())
                .extracting(Bucket.Listed::key)
                .startsWith("a/19", "a/22")
                .hasSize(9);
        assertThat(bucket.list("a/", "a/29").join()).isEmpty();
    }

    @Test
    void aRangeIsCutAtTheObjectsEnd() {
        Bucket bucket = open("ranges");
        bucket.put("five", List.of(ByteBuffer.wrap(new byte[] {0, 1}), ByteBuffer.wrap(new byte[] {2, 3, 4})))
                .join();

        assertThat(bucket.get("five", 1, 3).join()).isEqualTo(ByteBuffer.wrap(new byte[] {1, 2, 3}));
        assertThat(bucket.get("five", 3, 9).join()).isEqualTo(ByteBuffer.wrap(new byte[] {3, 4}));
        assertThat(bucket.get("five", 7, 2).join().remaining()).isZero();
        assertFails(bucket.get("six", 0, 1), Reason.NO_SUCH_OBJECT, "six");
    }

    @Test
    void aScanShowsEachWholePartUntilACheckStopsItOrTheObjectEnds() {
        Bucket bucket = open("scans");
        byte[] object = new byte[3 << 20];
        new SplittableRandom(1).nextBytes(object);
        bucket.put("key", List.of(ByteBuffer.wrap(object))).join();

        assertThat(soundParts(bucket, object, -1, 1, 1 << 20, 7, (2 << 20) - 8)).containsExactly(0, 1, 2, 3);
        assertThat(soundParts(bucket, object, 1, 1, 5, 7, 2 << 20)).containsExactly(0, 1);
        assertThat(soundParts(bucket, object, -1, 2 << 20, 2 << 20)).containsExactly(0);
    }

    private static List<Integer> soundParts(Bucket bucket, byte[] object, int lastWanted, int... lengths) {
        List<Integer> sound = new CopyOnWriteArrayList<>();
        List<Bucket.Part> parts = new ArrayList<>();
        for (int length : lengths) {
            int index = parts.size();
            int from = IntStream.of(lengths).limit(index).sum();
            parts.add(new Bucket.Part(length, bytes -> {
                sound.add(
                        from + length <= object.length && bytes.equals(ByteBuffer.wrap(object, from, length))
                                ? index
                                : -1);
                return index != lastWanted;
            }));
        }
        bucket.scan("key", parts, Buffers.HEAP).join();
        return sound;
    }

    @Test
    void aPrefixThatAnotherClusterUsesIsRefused() {
        PrefixOwner.claim(open("owned"), 0xa1).join();
        PrefixOwner.claim(open("owned/"), 0xa1).join();

        assertFails(
                PrefixOwner.claim(open("owned"), 0xb2), Reason.MISCONFIGURED, "belongs to cluster 00000000000000a1");
    }

    @Test
    void aWrongLoginOrBucketIsNamed() {
        assertFails(
                PrefixOwner.claim(open(port, "quire", "", "wrong", DEADLINE), 1),
                Reason.DENIED,
                "the login is refused");
        assertFails(
                PrefixOwner.claim(open(port, "absent", "", "local-secret", DEADLINE), 1),
                Reason.MISCONFIGURED,
                "there is no such bucket");
    }

    @Test
    void anotherServersNotFoundIsNoLostObject() throws IOException {
        Bucket bucket = openMock(DEADLINE, exchange -> {
            exchange.sendResponseHeaders(404, -1);
            exchange.close();
        });

        assertFails(bucket.get("key", 0, 1), Reason.MISCONFIGURED, "doesn't answer as an S3 server does");
    }

    @Test
    void aServerThatStopsInTheMiddleOfAnAnswerFailsTheCall() throws IOException {
        Bucket bucket = openMock(Duration.ofSeconds(1), exchange -> {
            exchange.sendResponseHeaders(206, 100);
            exchange.getResponseBody().write(new byte[50]);
            exchange.getResponseBody().flush();
        });

        assertFails(bucket.get("key", 0, 100), Reason.UNAVAILABLE, "no answer");
    }

    @Test
    void anAnswerWithoutAListingIsNoEmptyListing() throws IOException {
        assertFails(
                openMock(DEADLINE, exchange -> reply(exchange, 200, "")).list("a/", ""),
                Reason.UNAVAILABLE,
                "isn't a whole listing");
    }

    @Test
    void aServerThatIgnoresRangesIsNamed() throws IOException {
        assertFails(
                openMock(DEADLINE, exchange -> reply(exchange, 200, "whole")).get("key", 1, 2),
                Reason.MISCONFIGURED,
                "ignores the Range header");
    }

    @Test
    void aLargePutMayTakeLongerThanASmallOne() throws IOException {
        Bucket bucket = openMock(Duration.ofSeconds(3), exchange -> {
            LockSupport.parkNanos(Duration.ofSeconds(4).toNanos());
            reply(exchange, 200, "");
        });
        assertThat(bucket.put("large", List.of(ByteBuffer.allocate(32 << 20)))).succeedsWithin(DEADLINE);
    }

    @Test
    void aLargePutThatMeetsOnlySilenceIsNotGivenTheTimeOfASlowLink() throws IOException {
        Bucket bucket = openMock(
                Duration.ofSeconds(1), exchange -> exchange.getRequestBody().readAllBytes());

        assertThat(bucket.put("large", List.of(ByteBuffer.allocate(32 << 20))))
                .failsWithin(DEADLINE)
                .withThrowableOfType(ExecutionException.class)
                .withMessageContaining("gave up after");
    }

    @Test
    void aListingOfAnotherPrefixIsRefused() throws IOException {
        String page = "<R><IsTruncated>false</IsTruncated><Contents><Key>k</Key><Size>1</Size></Contents></R>";
        Bucket bucket = openMock(DEADLINE, exchange -> reply(exchange, 200, page));

        assertFails(bucket.under("other/").list("", ""), Reason.UNAVAILABLE, "wasn't asked for");
    }

    @Test
    void aStoreWithoutBulkDeletionHasEachKeyDeletedAndThoseThatItRefusesNamed() throws IOException {
        List<String> deleted = new CopyOnWriteArrayList<>();
        Bucket bucket = openMock(DEADLINE, exchange -> {
            String path = exchange.getRequestURI().getPath();
            if (!exchange.getRequestMethod().equals("DELETE")) {
                reply(exchange, 400, "<Error><Code>NotImplemented</Code></Error>");
            } else if (path.endsWith("held")) {
                reply(exchange, 403, "<Error><Code>AccessDenied</Code></Error>");
            } else {
                deleted.add(path);
                reply(exchange, 204, "");
            }
        });

        assertThat(catchThrowable(bucket.delete(List.of("a", "held", "b"))::join))
                .cause()
                .isInstanceOfSatisfying(
                        BucketException.class, e -> assertThat(e.refusedKeys()).containsExactly("held"));
        assertThat(deleted).containsExactlyInAnyOrder("/quire/a", "/quire/b");
    }

    @Test
    void aStoreWithoutVersionsHidesNothing() {
        Bucket bucket = open("unversioned");
        bucket.put("a/0", List.of(ByteBuffer.allocate(1))).join();
        bucket.put("a/1", List.of(ByteBuffer.allocate(1))).join();
        bucket.delete(List.of("a/0")).join();

        assertThat(bucket.listHidden("a/", "").join()).isEqualTo(Bucket.HiddenPage.NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void everyVersionIsErasedByAProcessThatHasWrittenNothing(boolean usesMarkers) throws IOException {
        var store = new VersionedStore(usesMarkers, 1000);
        store.add("p/a", "p/a", "p/another");

        openMock(store).delete(List.of("a")).join();

        assertThat(store.keys()).containsExactly("p/another");
    }

    @Test
    void aThousandKeysTakeAFewRequestsHoweverManyLieBetweenThem() throws IOException {
        var store = new VersionedStore(true, 1000);
        List<String> keys =
                IntStream.range(0, 20_000).mapToObj("f/%05d"::formatted).toList();
        keys.forEach(key -> store.add("p/" + key));
        List<String> doomed = new ArrayList<>(keys.subList(3000, 3998));
        doomed.addAll(List.of("f/00007", "f/19990"));

        openMock(store).delete(doomed).join();

        assertThat(store.keys()).hasSize(19_000).doesNotContain("p/f/00007", "p/f/03997", "p/f/19990");
        assertThat(store.requests).hasValueLessThanOrEqualTo(8);
    }

    @Test
    void randomKeysAreErasedAndFoundHiddenAcrossPages() throws IOException {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 10; round++) {
            var store = new VersionedStore(true, 1 + random.nextInt(6));
            List<String> keys =
                    IntStream.range(0, 30).mapToObj("f/%02d"::formatted).toList();
            keys.forEach(key -> IntStream.rangeClosed(0, random.nextInt(3)).forEach(_ -> store.add("p/" + key)));
            List<String> doomed =
                    keys.stream().filter(_ -> random.nextInt(4) == 0).toList();
            Bucket bucket = openMock(store);
            store.mayDeleteVersions = false;
            assertRefuses(bucket, doomed, "delete a version of");

            List<String> hidden = new ArrayList<>();
            HiddenKeys.sweep(bucket, "f/", page -> {
                        hidden.addAll(page);
                        return CompletableFuture.completedFuture(null);
                    })
                    .join();
            store.mayDeleteVersions = true;
            bucket.delete(hidden).join();

            assertThat(hidden).isEqualTo(doomed);
            assertThat(store.keys().stream().map(key -> key.substring(2)).distinct())
                    .containsExactlyElementsOf(
                            keys.stream().filter(key -> !doomed.contains(key)).toList());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {403, 501})
    void versionsThatCannotBeListedAreARefusalOnlyIfTheBucketHasMarkers(int status) throws IOException {
        var marking = new VersionedStore(true, 1000);
        var plain = new VersionedStore(false, 1000);
        marking.listingStatus = status;
        plain.listingStatus = status;

        assertRefuses(openMock(marking), List.of("a"), "list the versions of a");
        assertThat(openMock(plain).delete(List.of("a"))).succeedsWithin(DEADLINE);
        assertThat(openMock(plain).listHidden("", "").join()).isEqualTo(Bucket.HiddenPage.NONE);
    }

    private static void assertRefuses(Bucket bucket, List<String> keys, String words) {
        assertThat(catchThrowable(bucket.delete(keys)::join))
                .cause()
                .hasMessageContaining(words)
                .isInstanceOfSatisfying(
                        BucketException.class,
                        e -> assertThat(e.refusedKeys()).containsExactlyInAnyOrderElementsOf(keys));
    }

    private Bucket openMock(VersionedStore store) throws IOException {
        return openMock(DEADLINE, store).under("p/");
    }

    static void reply(HttpExchange exchange, int status, String body) throws IOException {
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : 0);
        if (!body.isEmpty()) {
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
        exchange.close();
    }

    private Bucket openMock(Duration deadline, HttpHandler handler) throws IOException {
        HttpServer mock = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0, "/", handler);
        mock.start();
        opened.add(() -> mock.stop(0));
        return open(mock.getAddress().getPort(), "quire", "", "any", deadline);
    }

    private Bucket open(String prefix) {
        return open(port, "quire", prefix, "local-secret", DEADLINE);
    }

    private Bucket open(int atPort, String name, String prefix, String secret, Duration deadline) {
        var bucket = new S3Bucket(
                new BucketAddress(URI.create("http://127.0.0.1:" + atPort), "us-east-1", name, prefix),
                StaticCredentialsProvider.create(AwsBasicCredentials.create("local", secret)),
                deadline,
                TlsLibrary.BORINGSSL);
        opened.add(bucket);
        return bucket;
    }

    static void assertFails(CompletableFuture<?> call, Reason reason, String words) {
        assertThat(catchThrowable(call::join))
                .cause()
                .hasMessageContaining(words)
                .isInstanceOfSatisfying(
                        BucketException.class, e -> assertThat(e.reason()).isEqualTo(reason));
    }
}
