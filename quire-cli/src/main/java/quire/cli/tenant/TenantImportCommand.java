package quire.cli.tenant;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quire.cli.support.ClusterApi;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.cli.support.Password;
import quire.http.client.TenantClient;
import quire.http.report.TenantReport;
import quire.input.TenantList;
import quire.input.TextFile;
import quire.model.metadata.Tenant;
import quire.security.Verifier;

@Command(
        name = "import",
        description =
                "Create a tenant for each row of a CSV file, TENANT or TENANT,PASSWORD, with or without a header. A mistake in the file creates none. Prints TENANT,PASSWORD for each password that it makes. Tenants that exist are reported, and left as they are.",
        footer = "%nExample:%n  quire tenant import names.txt > passwords.csv")
final class TenantImportCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE")
    Path file;

    @Mixin
    TopicAdoption adoption;

    @Mixin
    FullNames style;

    @Mixin
    ClusterApi api;

    @Mixin
    Output output;

    record Row(String name, String password, boolean generated) {}

    /** Checks the whole file, so that a mistake in it creates no tenant. */
    static List<Row> read(Path path) {
        TextFile file = TextFile.read(path);
        TenantList list = TenantList.of(file);
        List<Row> rows = list.rows().stream().map(row -> checked(row, file)).toList();
        if (list.hasHeader()) {
            System.err.println("The first row is a header, so no tenant is made of it.");
        }
        return rows;
    }

    private static Row checked(TenantList.Row row, TextFile file) {
        // The cell isn't quoted back, since it may be a password in the wrong column.
        if (!Tenant.isLegalName(row.name())) {
            throw file.error(
                    row.line(),
                    "a tenant's name has up to 64 of A-Z, a-z, 0-9, _ and -, begins with a letter or a digit, and isn't '"
                            + Tenant.OPERATOR + "'; remove any title or note");
        }
        return row.password().isEmpty()
                ? new Row(row.name(), Verifier.newPassword(), true)
                : new Row(row.name(), Password.checked(row.password(), file, row.line()), false);
    }

    @Override
    public Integer call() {
        List<Row> rows = read(file);
        int created = api.call(node -> {
            int count = 0;
            for (int from = 0; from < rows.size(); from += TenantClient.MOST_CREATED_AT_ONCE) {
                count += create(
                        rows.subList(from, Math.min(rows.size(), from + TenantClient.MOST_CREATED_AT_ONCE)),
                        new TenantClient(node));
                if (from + TenantClient.MOST_CREATED_AT_ONCE < rows.size()) {
                    System.err.println("Created " + count + " so far ...");
                }
            }
            return count;
        });
        System.err.println("Created " + created + " of " + rows.size() + " tenants.");
        return created == rows.size() ? 0 : CommandFailure.FAILED;
    }

    private int create(List<Row> rows, TenantClient tenants) throws IOException {
        List<String> refusals = tenants.create(
                rows.parallelStream()
                        .map(row ->
                                TenantReport.Wanted.withVerifier(row.name, Verifier.of(row.password), style.names()))
                        .toList(),
                adoption.isWanted);
        for (int i = 0; i < rows.size(); i++) {
            Row row = rows.get(i);
            if (!refusals.get(i).isEmpty()) {
                System.err.println(row.name + ": " + refusals.get(i));
            } else if (row.generated) {
                output.printLine(
                        Map.of("login", row.name, "password", row.password), () -> row.name + "," + row.password);
                if (System.out.checkError()) {
                    throw new CommandFailure(
                            "nobody reads the output, so the passwords from " + row.name + " on are lost");
                }
            }
        }
        return Collections.frequency(refusals, "");
    }
}
