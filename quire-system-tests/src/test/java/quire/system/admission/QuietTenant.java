package quire.system.admission;

import java.io.IOException;
import java.net.Socket;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import quire.system.neighbours.wire.Requests;
import quire.system.neighbours.wire.RoutingClient;
import quire.system.sqs.BareSqsClient;

/** A tenant with small needs, which has to be served beside any crowd. Each call logs in afresh, and throws if it isn't served. */
public record QuietTenant(Tenant tenant) {
    private static final String QUEUE = "{\"QueueUrl\":\"quiet\"";

    public void prepare() throws IOException {
        tenant.prepare();
        try (BareSqsClient sqs = tenant.sqs(new Socket())) {
            sqs.call("CreateQueue", "{\"QueueName\":\"quiet\"}").checked();
        }
    }

    /** What needs no flush. */
    public boolean looksUp() throws IOException {
        try (BareSqsClient sqs = tenant.sqs(new Socket());
                var kafka = new RoutingClient(tenant.dialler, 1)) {
            sqs.call("GetQueueUrl", "{\"QueueName\":\"quiet\"}").checked();
            return kafka.leader(Tenant.TOPIC, 0) > 0;
        }
    }

    public boolean writesAndReads() throws IOException {
        try (BareSqsClient sqs = tenant.sqs(new Socket());
                var kafka = new RoutingClient(tenant.dialler, 1)) {
            sqs.call("SendMessage", QUEUE + ",\"MessageBody\":\"hello\"}").checked();
            var received = sqs.call("ReceiveMessage", QUEUE + ",\"WaitTimeSeconds\":1}")
                    .checked();
            var stored = (ProduceResponseData)
                    kafka.askLeader(Tenant.TOPIC, 0, Requests.produce(Tenant.TOPIC, 0, Requests.batch(new byte[100])))
                            .data();
            long offset = stored.responses()
                    .iterator()
                    .next()
                    .partitionResponses()
                    .getFirst()
                    .baseOffset();
            var fetched = (FetchResponseData)
                    kafka.askLeader(Tenant.TOPIC, 0, Requests.fetch(Tenant.TOPIC, IntStream.of(0), offset, 1000))
                            .data();
            return !received.values("Body").isEmpty()
                    && fetched.responses()
                                    .getFirst()
                                    .partitions()
                                    .getFirst()
                                    .records()
                                    .sizeInBytes()
                            > 0;
        }
    }
}
