package quire.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class ClientSoftwareTest {
    @Test
    void theJavaClientIsKnownForOneThatMergesListings() throws Exception {
        var merges = new CompletableFuture<Boolean>();
        var handler = StubApi.of(ApiKeys.LIST_GROUPS, ListGroupsRequestData.class, 4096, (context, _) -> {
            merges.complete(
                    context.clientSoftware().mergesListings(context.header().clientId()));
            return completedFuture(new ListGroupsResponseData());
        });
        try (var node = new TestServer(16 << 20, handler);
                Admin admin = node.admin()) {
            admin.listGroups().all().get();
        }

        assertThat(merges).isCompletedWithValue(true);
    }
}
