package quire.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import quire.bucket.BucketAddress;
import quire.bucket.CredentialsFile;
import quire.bucket.S3Bucket;
import quire.feature.tiering.bucket.Failures;
import quire.security.TlsLibrary;
import quire.spi.Bucket;

/** A real S3 server, behind a relay that misbehaves when it is told to. It is bin/s3-server's, of the kind that {@code QUIRE_S3_SERVER} names. */
public final class TestBucket implements AutoCloseable {
    public enum Fault {
        NONE,
        /** Connections are closed. */
        DOWN,
        /** Requests wait until the fault ends. */
        HANGING,

        /** A third of the answers have wrong bytes. */
        GARBLING,
        GARBLING_ALL
    }

    private final Path directory;
    private final PortBlock ports = PortBlock.reserve();
    private final Process server;
    private final ServerSocket relay;
    private final String host;
    private volatile Fault fault = Fault.NONE;

    /** @param host this machine's address, as the nodes reach it */
    public TestBucket(Path directory, String host) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.host = host;
        this.relay = new ServerSocket(ports.first(), 512, InetAddress.ofLiteral(host));
        this.server = Processes.start(new ProcessBuilder(
                        Distribution.checkout().resolve("bin/s3-server").toString(),
                        directory.toString(),
                        "" + serverPort())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("log").toFile()));
        if (!Files.exists(directory.resolve("key"))) {
            Files.writeString(directory.resolve("key"), UUID.randomUUID() + "\n");
        }
        Await.until("the S3 server is ready; see " + directory.resolve("log"), Duration.ofMinutes(2), () -> {
            new Socket(InetAddress.getLoopbackAddress(), serverPort()).close();
            return Files.exists(directory.resolve("credentials"));
        });
        Thread.startVirtualThread(this::accept);
    }

    private int serverPort() {
        return ports.first() + 1;
    }

    public TestCluster configure(TestCluster cluster, String prefix, int uploadSeconds, int localSeconds) {
        return cluster.set("bucket.endpoint", "http://" + host + ":" + ports.first())
                .set("bucket.name", "quire")
                .set("bucket.prefix", prefix)
                .set("bucket.credentials", directory.resolve("credentials"))
                .set("bucket.key", directory.resolve("key"))
                .set("bucket.upload.seconds", uploadSeconds)
                .set("bucket.local.seconds", localSeconds);
    }

    /** Copies each such object that the other server lacks, through both servers' APIs. One that is deleted meanwhile is passed over. */
    public void copyTo(TestBucket other, Predicate<String> keys) {
        try (S3Bucket from = client();
                S3Bucket to = other.client()) {
            Set<Bucket.Listed> there = Set.copyOf(listAll(to));
            for (Bucket.Listed object : listAll(from)) {
                if (keys.test(object.key()) && !there.contains(object)) {
                    copy(object, from, to);
                }
            }
        }
    }

    private static void copy(Bucket.Listed object, Bucket from, Bucket to) {
        try {
            ByteBuffer bytes = object.sizeBytes() == 0
                    ? ByteBuffer.allocate(0)
                    : from.get(object.key(), 0, (int) object.sizeBytes()).join();
            to.put(object.key(), List.of(bytes)).join();
        } catch (CompletionException failure) {
            if (!Failures.isNoSuchObject(failure)) {
                throw failure;
            }
        }
    }

    private static List<Bucket.Listed> listAll(Bucket bucket) {
        List<Bucket.Listed> all = new ArrayList<>();
        for (String after = ""; all.addAll(bucket.list("", after).join()); ) {
            after = all.getLast().key();
        }
        return all;
    }

    private S3Bucket client() {
        return new S3Bucket(
                new BucketAddress(URI.create("http://127.0.0.1:" + serverPort()), "us-east-1", "quire", ""),
                new CredentialsFile(directory.resolve("credentials"), Duration.ofMinutes(1)),
                Duration.ofMinutes(1),
                TlsLibrary.JDK);
    }

    /** The file of its clusters' bucket.key. */
    public Path key() {
        return directory.resolve("key");
    }

    public void inject(Fault next) {
        fault = next;
    }

    private void accept() {
        try {
            while (true) {
                Socket client = relay.accept();
                Thread.startVirtualThread(() -> serve(client));
            }
        } catch (IOException closed) {
            // The test is over.
        }
    }

    private void serve(Socket client) {
        try (client;
                var upstream = new Socket(InetAddress.getLoopbackAddress(), serverPort())) {
            var isAnswered = new AtomicBoolean(true);
            var isGarbled = new AtomicBoolean();
            Thread.startVirtualThread(() -> pump(upstream, client, (bytes, length) -> {
                if (!isAnswered.getAndSet(true)) {
                    isGarbled.set(fault == Fault.GARBLING_ALL
                            || (fault == Fault.GARBLING
                                    && ThreadLocalRandom.current().nextInt(3) == 0));
                }
                if (isGarbled.get() && bytes[length - 1] != '\n') {
                    bytes[length - 1] ^= 1;
                }
            }));
            pump(client, upstream, (_, _) -> {
                isAnswered.set(false);
                while (fault == Fault.HANGING) {
                    Await.sleep(Duration.ofMillis(50));
                }
            });
        } catch (IOException ended) {
            // The node tries again.
        }
    }

    private void pump(Socket from, Socket to, ObjIntConsumer<byte[]> meddle) {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            byte[] bytes = new byte[256 << 10];
            for (int length; (length = from.getInputStream().read(bytes)) > 0 && fault != Fault.DOWN; ) {
                meddle.accept(bytes, length);
                to.getOutputStream().write(bytes, 0, length);
            }
        } catch (IOException ended) {
            // Either side has closed.
        }
    }

    @Override
    public void close() {
        fault = Fault.DOWN;
        try {
            relay.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Processes.awaitExit(server.destroyForcibly(), Duration.ofSeconds(30), "the S3 server");
        ports.close();
        Directories.delete(directory);
    }
}
