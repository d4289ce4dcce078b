package quire.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.model.metadata.Change;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenant;
import quire.model.metadata.Topic;

/** What clients see of a suspension and of a cap on retention. */
class TenantControlsApiTest {
    private final SecureServer node = new SecureServer();
    private final RawClient acme = node.connectAs("acme");

    TenantControlsApiTest() throws IOException {}

    @AfterEach
    void stop() {
        acme.close();
        node.close();
    }

    private void setSuspended(boolean suspended) {
        Tenant row = requireNonNull(node.broker.cluster().catalog().tenants().named("acme"));
        node.broker.change(new Change.PutTenant(row.withSuspension(suspended)));
    }

    private String answerTo(String password) {
        try (RawClient client = node.connect()) {
            SecureServer.choose(client, "PLAIN");
            var answer = SecureServer.say(client, "\0acme\0" + password);
            assertThat(answer.errorCode()).isEqualTo(Errors.SASL_AUTHENTICATION_FAILED.code());
            return answer.errorMessage();
        }
    }

    @Test
    void aSuspendedTenantIsShutOutAndOnlyThoseWhoKnowItsPasswordAreToldWhy() {
        setSuspended(true);
        TestServer.await(
                "its connection is closed", () -> node.server.accounts().connections("acme") == 0);
        assertThat(answerTo(SecureServer.PASSWORD)).contains("suspended");
        assertThat(answerTo("a guess")).doesNotContain("suspended");
        node.connectAs("mallory").close();

        setSuspended(false);
        node.connectAs("acme").close();
    }

    @Test
    void aTopicIsDescribedWithTheRetentionThatItReallyHas() {
        node.broker.createTopic("acme.orders", 1);
        node.setQuotas("acme", Map.of(Quota.RETENTION_MS, 5000L));
        var request = new DescribeConfigsRequestData()
                .setResources(List.of(new DescribeConfigsRequestData.DescribeConfigsResource()
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName("acme.orders")
                        .setConfigurationKeys(List.of(Topic.RETENTION_MS))));

        var described =
                acme.call(request, DescribeConfigsResponseData.class).results().getFirst();
        assertThat(described.configs().getFirst().value()).isEqualTo("5000");
    }
}
