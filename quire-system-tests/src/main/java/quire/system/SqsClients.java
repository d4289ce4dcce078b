package quire.system;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import quire.security.AccessKey;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.sqs.SqsClient;

/** Amazon's own client, pointed at one node. It tries each call once, and takes nothing from its environment. */
public final class SqsClients {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(40);

    private SqsClients() {}

    /** For a cluster without authentication. */
    public static SqsClient of(String address, String tenant) {
        return of(address, tenant, READ_TIMEOUT);
    }

    public static SqsClient of(String address, String tenant, Duration timeout) {
        return build(
                "http://" + address,
                new AccessKey(tenant, "unchecked"),
                UrlConnectionHttpClient.builder().socketTimeout(timeout));
    }

    public static SqsClient of(String address, AccessKey key, Path authorities) {
        return build(
                "https://" + address,
                key,
                UrlConnectionHttpClient.builder()
                        .socketTimeout(READ_TIMEOUT)
                        .tlsTrustManagersProvider(() -> trusting(authorities)));
    }

    private static SqsClient build(String endpoint, AccessKey key, UrlConnectionHttpClient.Builder http) {
        return SqsClient.builder()
                .endpointOverride(URI.create(endpoint))
                .region(Region.EU_WEST_1)
                .defaultsMode(DefaultsMode.LEGACY)
                .credentialsProvider(StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(key.accessKeyId(), key.secretAccessKey())))
                .httpClientBuilder(http.connectionTimeout(CONNECT_TIMEOUT)
                        .proxyConfiguration(
                                proxy -> proxy.useSystemPropertyValues(false).useEnvironmentVariablesValues(false)))
                .overrideConfiguration(calls -> calls.retryStrategy(AwsRetryStrategy.doNotRetry()))
                .build();
    }

    private static TrustManager[] trusting(Path authorities) {
        try (InputStream pem = Files.newInputStream(authorities)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            store.setCertificateEntry(
                    "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
            var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            return factory.getTrustManagers();
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("can't trust " + authorities, e);
        }
    }
}
