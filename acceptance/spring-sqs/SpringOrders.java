package shop;

import io.awspring.cloud.sqs.annotation.SqsListener;
import io.awspring.cloud.sqs.listener.Visibility;
import io.awspring.cloud.sqs.operations.SqsTemplate;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.messaging.handler.annotation.Header;
import software.amazon.awssdk.services.sqs.SqsAsyncClient;

/** A Spring Boot service, on the SDK's asynchronous client. It makes its own queue, and its listener fails at one order once. */
@EnableAutoConfiguration
public class SpringOrders {
    static final List<String> seen = new CopyOnWriteArrayList<>();

    public record Order(String item) {}

    @SqsListener("spring-orders")
    void take(Order order, @Header("shop") String shop, Visibility visibility) {
        boolean isFirst = !seen.contains(shop + " " + order.item());
        seen.add(shop + " " + order.item());
        if (order.item().equals("flaky") && isFirst) {
            visibility.changeTo(1);
            throw new IllegalStateException("once");
        }
    }

    public static void main(String[] arguments) throws Exception {
        trust(System.getenv("AWS_CA_BUNDLE"));
        var context = SpringApplication.run(SpringOrders.class, "--spring.cloud.aws.sqs.endpoint=" + System.getenv("AWS_ENDPOINT_URL"));
        for (String item : List.of("book", "flaky", "pen")) {
            context.getBean(SqsTemplate.class).send(to -> to.queue("spring-orders").payload(new Order(item)).header("shop", "north"));
        }
        var sqs = context.getBean(SqsAsyncClient.class);
        String url = sqs.getQueueUrl(r -> r.queueName("spring-orders")).get().queueUrl();
        List<String> counts = List.of("ApproximateNumberOfMessages", "ApproximateNumberOfMessagesNotVisible");
        while (!sqs.getQueueAttributes(r -> r.queueUrl(url).attributeNamesWithStrings(counts)).get().attributes().values().stream().allMatch("0"::equals)) {
            Thread.sleep(200);
        }
        boolean isRight = seen.stream().sorted().toList().equals(List.of("north book", "north flaky", "north flaky", "north pen"));
        System.out.println(isRight ? "ok" : "REASON the listener saw " + seen);
        Runtime.getRuntime().halt(isRight ? 0 : 1);
    }

    /** Java's SDK doesn't read AWS_CA_BUNDLE. */
    static void trust(String authority) throws Exception {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(authority)));
        try (var out = new FileOutputStream("trust.jks")) {
            store.store(out, new char[0]);
        }
        System.setProperty("javax.net.ssl.trustStore", "trust.jks");
    }
}
