package quire.http.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import quire.http.ApiException;
import quire.http.NodeView;
import quire.http.client.ApiClient;
import quire.http.client.HttpAccess;
import quire.model.metadata.NodeInfo;

/** Puts one question to nodes, on their HTTP ports and with this node's certificate. Calls block. */
public record NodeSurvey(NodeView self, Duration patience) {
    public interface Question<T> {
        T putTo(ApiClient other) throws IOException;
    }

    /** Asks all running nodes at once. One that doesn't answer is left out. */
    public <T> SortedMap<Integer, T> askAll(Supplier<T> ownAnswer, Question<T> question) {
        SortedMap<Integer, T> answers = new ConcurrentSkipListMap<>();
        try (var askers = Executors.newVirtualThreadPerTaskExecutor()) {
            self.broker().cluster().topology().nodes().values().stream()
                    .filter(NodeInfo::isRunning)
                    .forEach(node -> askers.execute(
                            () -> ask(node, ownAnswer, question).ifPresent(answer -> answers.put(node.id(), answer))));
        }
        return answers;
    }

    /** Empty if it doesn't answer, or refuses. */
    public <T> Optional<T> ask(NodeInfo node, Supplier<T> ownAnswer, Question<T> question) {
        try {
            return Optional.of(node.id() == self.broker().nodeId() ? ownAnswer.get() : question.putTo(clientOf(node)));
        } catch (IOException | ApiException _) {
            return Optional.empty();
        }
    }

    public ApiClient clientOf(NodeInfo node) {
        return new ApiClient(
                self.broker().cluster().clusterId(),
                node.id(),
                node.address(),
                patience,
                HttpAccess.ofNode(self.tls()));
    }
}
