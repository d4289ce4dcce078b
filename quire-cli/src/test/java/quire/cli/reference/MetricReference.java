package quire.cli.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.source.tree.ExpressionTree;
import com.sun.source.tree.IdentifierTree;
import com.sun.source.tree.LiteralTree;
import com.sun.source.tree.MemberSelectTree;
import com.sun.source.tree.MethodInvocationTree;
import com.sun.source.tree.NewArrayTree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreeScanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;

/** Makes docs/reference/metrics.md from the calls that write a scrape. It reads their source, since no one node has every metric. */
final class MetricReference extends TreeScanner<@Nullable Void, @Nullable Void> {
    private static final Path SOURCES = Path.of("../quire-node/src/main/java/quire/http/metrics");
    private static final Map<String, String> TYPES_BY_METHOD =
            Map.of("flag", "gauge", "gauge", "gauge", "counter", "counter", "histogram", "histogram");

    private final Map<String, ExpressionTree> variables = new HashMap<>();
    private final SortedMap<String, String> rows = new TreeMap<>();

    static String markdown() throws IOException {
        var reference = new MetricReference();
        var compiler = ToolProvider.getSystemJavaCompiler();
        try (var files = compiler.getStandardFileManager(null, null, UTF_8);
                Stream<Path> sources = Files.list(SOURCES)) {
            var task = (JavacTask) compiler.getTask(
                    null,
                    files,
                    null,
                    null,
                    null,
                    files.getJavaFileObjectsFromPaths(sources.sorted().toList()));
            reference.scan(task.parse(), null);
        }
        return """
                # Metrics

                Every node serves these at `/metrics`, beside Micrometer's for the JVM's memory, open files and uptime. A series is absent where it doesn't apply.
                Those that begin with `quire_own` are [a tenant's own](../use/monitoring.md), and only at `/api/metrics`.
                See [Monitoring](../operate/monitoring.md). `ReferencePagesTest` generates this page.

                | Metric | Type | Labels | Meaning |
                |---|---|---|---|
                """ + String.join("", reference.rows.values());
    }

    @Override
    public @Nullable Void visitVariable(VariableTree variable, @Nullable Void unused) {
        variables.put(variable.getName().toString(), variable.getInitializer());
        return super.visitVariable(variable, null);
    }

    /** The arguments are a name, a value, the help, and then each label's name and value. */
    @Override
    public @Nullable Void visitMethodInvocation(MethodInvocationTree call, @Nullable Void unused) {
        if (call.getMethodSelect() instanceof MemberSelectTree method
                && TYPES_BY_METHOD.get(method.getIdentifier().toString()) instanceof String type) {
            List<? extends ExpressionTree> arguments = call.getArguments();
            String name = textsOf(arguments.getFirst()).getFirst().replace('.', '_')
                    + (type.equals("counter") ? "_total" : "");
            List<String> labels = arguments.stream()
                    .skip(3)
                    .flatMap(each -> textsOf(each).stream())
                    .gather(Gatherers.windowFixed(2))
                    .map(pair -> "`" + pair.getFirst() + "`")
                    .toList();
            rows.put(
                    name,
                    "| `%s` | %s | %s | %s |\n"
                            .formatted(
                                    name,
                                    type,
                                    String.join(", ", labels),
                                    textsOf(arguments.get(2)).getFirst()));
        }
        return super.visitMethodInvocation(call, null);
    }

    private List<String> textsOf(@Nullable ExpressionTree expression) {
        return switch (expression) {
            case LiteralTree literal -> List.of(String.valueOf(literal.getValue()));
            case IdentifierTree variable ->
                textsOf(variables.get(variable.getName().toString()));
            case NewArrayTree array ->
                array.getInitializers().stream()
                        .flatMap(each -> textsOf(each).stream())
                        .toList();
            case null, default -> List.of("?");
        };
    }
}
