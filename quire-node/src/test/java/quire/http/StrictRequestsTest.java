package quire.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quire.http.report.TenantReport;
import quire.model.RequestCancellation;

class StrictRequestsTest {
    private final List<String> done = new ArrayList<>();
    private final RouteTable routes = new RouteTable(_ -> did("nothing"));

    StrictRequestsTest() {
        routes.add("POST /seek?name&dry-run", request -> did(request.text("name")));
        routes.addWithBody(
                "POST /login",
                request -> did(request.json(TenantReport.Wanted.class).name()));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /seek?name=a&dryrun | ''                                | has no parameter dryrun; it takes name, dry-run
            /seek?name=a        | {"dry-run": true}                 | takes no body
            /seek?name=a&name=b | ''                                | takes only one name
            /login?name=a       | {"name": "a"}                     | has no parameter name; it takes none
            /login              | {"name": "a", "secret": "hunter"} | has no field secret; it takes name, names, password, verifier
            /login              | {"name": "a", "name": "b"}        | see line 1
            /login              | {"name": "a"} {"name": "b"}       | see line 1
            /login              | {"name": "a", "names": 1}         | see line 1
            /login              | {"name": "a", "password": hunter} | see line 1
            /login              | null                              | the JSON that /login takes
            """)
    void aRequestWithAnythingThatWouldBeIgnoredIsRefusedWhole(String url, String body, String reason) {
        assertThatThrownBy(() -> post(url, body))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(reason)
                .hasMessageNotContaining("hunter");
        assertThat(done).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /seek?name=a         | ''
            /seek?name=a&dry-run | {}
            /seek?name=a&name=a  | ''
            /login               | {"name": "a", "verifier": null, "names": "full"}
            /login               | \uFEFF{"name": "a"}
            """)
    void oneThatSaysOnlyWhatItsRouteTakesIsCarriedOut(String url, String body) {
        post(url, body);

        assertThat(done).containsExactly("a");
    }

    private CompletableFuture<Response> did(String what) {
        done.add(what);
        return CompletableFuture.completedFuture(Response.json(true));
    }

    @SuppressWarnings("NullAway") // These routes don't look at the pass.
    private void post(String url, String body) {
        var decoded = new QueryStringDecoder(url);
        routes.answer(new Request(
                        "POST",
                        decoded.path(),
                        decoded.parameters(),
                        body.getBytes(UTF_8),
                        null,
                        RequestCancellation.CERTAIN))
                .join();
    }
}
