package quire.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import quire.broker.Broker;
import quire.model.Change;
import quire.model.ChangeSet;
import quire.model.ClusterState;
import quire.model.Topic;
import quire.model.Topology;

class PieceSurveyTest {
    @Test
    void aTopicThatIsDeletedMeanwhileIsNotFound() {
        Topology topology = new Scene(3).journal(1, 2, 3).survey().topology();
        var cluster = new ClusterState();
        List<Change> rows = List.of(
                new Change.PutNode(topology.nodes().firstEntry().getValue()),
                new Change.PutJournal(topology.journal(0)));
        cluster.apply(new ChangeSet(1, rows), ClusterState.Observer.NONE);
        Broker broker = answering(Broker.class, Map.of("cluster", cluster, "nodeId", 1));
        var survey = new PieceSurvey(answering(NodeView.class, Map.of("broker", broker)));
        var deleted = new Topic("shop.orders", 1, 7, 0, new int[] {0}, Map.of());

        assertThatThrownBy(() -> survey.ofCluster(deleted))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining("shop.orders");
    }

    private static <T> T answering(Class<T> type, Map<String, Object> byMethod) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> byMethod.get(method.getName())));
    }
}
