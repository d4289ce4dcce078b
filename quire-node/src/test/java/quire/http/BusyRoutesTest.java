package quire.http;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import quire.model.RequestCancellation;

class BusyRoutesTest {
    private final CompletableFuture<Object> over = new CompletableFuture<>();

    /** Its requests wait for the end of the test. Each has a virtual thread. */
    private final HttpRoutes routes = new HttpRoutes(
            (NodeView) Proxy.newProxyInstance(
                    NodeView.class.getClassLoader(),
                    new Class<?>[] {NodeView.class},
                    (_, _, _) -> Thread.currentThread().isVirtual() ? over.join() : null),
            () -> 0);

    @AfterEach
    void release() {
        over.cancel(false);
    }

    @Test
    void aNodeThatIsBusyWithItsOwnSurveysStillReportsToThoseOfAllOthers() {
        get("/api/cluster", 32);
        assertThatThrownBy(() -> get("/api/cluster", 1)).isInstanceOf(ApiException.class);

        assertThatCode(() -> get("/api/node", 47 * 4)).doesNotThrowAnyException();
    }

    @SuppressWarnings("NullAway") // These routes don't look at the pass.
    private void get(String path, int times) {
        for (int i = 0; i < times; i++) {
            var _ = routes.answer(new Request("GET", path, Map.of(), new byte[0], null, RequestCancellation.CERTAIN));
        }
    }
}
