package quire.cli.tenant;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quire.cli.support.ClusterApi;
import quire.cli.support.CommandFailure;
import quire.cli.support.Output;
import quire.cli.support.Password;
import quire.cli.support.Table;
import quire.http.ApiException;
import quire.http.client.TenantClient;
import quire.http.report.TenantReport;
import quire.model.metadata.Quota;
import quire.security.AccessKey;
import quire.security.Verifier;

@Command(
        name = "tenant",
        description = "Manage tenants, their logins and their quotas.",
        subcommands = {
            TenantCommands.Create.class,
            TenantImportCommand.class,
            TenantCommands.ListAll.class,
            TenantCommands.Describe.class,
            TenantCommands.Rotate.class,
            TenantCommands.Revoke.class,
            TenantCommands.ShowAccessKey.class,
            TenantCommands.SetQuotas.class,
            TenantUsageCommand.class,
            TenantSuspensionCommands.Suspend.class,
            TenantSuspensionCommands.Resume.class,
            TenantCommands.Delete.class
        })
public final class TenantCommands {
    private static String stateOf(TenantReport tenant) {
        return tenant.suspended() ? "suspended" : "active";
    }

    private static String loginsOf(TenantReport tenant) {
        return tenant.logins().stream()
                .map(login -> login
                        + (tenant.fullNameLogins().contains(login) ? " (full names)" : "")
                        + (tenant.restrictedLogins().contains(login) ? " (restricted)" : ""))
                .collect(Collectors.joining(", "));
    }

    abstract static class Verb implements Callable<Integer> {
        @Mixin
        ClusterApi api;

        @Mixin
        Output output;

        abstract void run(TenantClient tenants) throws IOException;

        /** For a change that is to shut somebody out. */
        static void requireInForce(TenantClient tenants) throws IOException {
            List<Integer> strays = tenants.strayNodes();
            if (!strays.isEmpty()) {
                throw new CommandFailure("the change is saved, but nodes " + strays
                        + " may not have heard, and may go on serving the old login; stop them or mend their links");
            }
        }

        @Override
        public Integer call() {
            return api.call(node -> {
                run(new TenantClient(node));
                return 0;
            });
        }
    }

    @Command(
            name = "create",
            description = "Add a tenant, with a login of the same name.",
            footer = "%nExample:%n  quire tenant create acme --client-settings acme/")
    static final class Create extends Verb {
        @Parameters(paramLabel = "TENANT")
        String name;

        @Mixin
        Password password;

        @Mixin
        TopicAdoption adoption;

        @Mixin
        FullNames style;

        @Mixin
        ClientSettings settings;

        @Override
        void run(TenantClient tenants) throws IOException {
            String secret = password.get();
            ClientSettings.Writer files = settings.prepare(api.bootstrap);
            String refusal = tenants.create(
                            List.of(TenantReport.Wanted.withVerifier(name, Verifier.of(secret), style.names())),
                            adoption.isWanted)
                    .getFirst();
            if (!refusal.isEmpty()) {
                throw new CommandFailure(refusal);
            }
            password.print(name, secret, output);
            files.write(name, secret);
        }
    }

    @Command(
            name = "list",
            description = "List the tenants that have been created or given quotas.",
            footer = "%nExample:%n  quire tenant list")
    static final class ListAll extends Verb {
        @Override
        void run(TenantClient tenants) throws IOException {
            List<TenantReport> all = tenants.list();
            output.print(all, () -> {
                var table = new Table("TENANT", "TOPICS", "PARTITIONS", "LOGINS", "STATE");
                all.forEach(tenant -> table.row(
                        tenant.name(), tenant.topics(), tenant.partitions(), tenant.logins(), stateOf(tenant)));
                return table;
            });
        }
    }

    @Command(
            name = "describe",
            description = "Show a tenant's logins and quotas. For '*', the default quotas.",
            footer = "%nExample:%n  quire tenant describe acme")
    static final class Describe extends Verb {
        @Parameters(paramLabel = "TENANT")
        String name;

        @Override
        void run(TenantClient tenants) throws IOException {
            print(tenants.describe(name), output);
        }

        static void print(TenantReport tenant, Output output) {
            output.print(tenant, () -> {
                var table = new Table("QUOTA", "LIMIT", "APPLIES");
                for (Quota quota : Quota.values()) {
                    table.row(
                            quota.key(),
                            Objects.toString(tenant.quotas().get(quota.key()), "unlimited"),
                            quota.isForCluster() ? "cluster" : "node");
                }
                return "Tenant:     %s\nState:      %s\nLogins:     %s\nTopics:     %d\nPartitions: %d\n\n%s"
                        .formatted(
                                tenant.name(),
                                stateOf(tenant),
                                loginsOf(tenant),
                                tenant.topics(),
                                tenant.partitions(),
                                table);
            });
        }
    }

    @Command(
            name = "rotate",
            description =
                    "Give a login a new password, which closes its connections; or add another, named TENANT.LABEL.",
            footer = """

                    Example, with no gap in service:
                      quire tenant rotate acme.2027      # then move the clients to that login
                      quire tenant revoke acme""")
    static final class Rotate extends Verb {
        @Parameters(paramLabel = "LOGIN")
        String login;

        @Mixin
        Password password;

        @Mixin
        FullNames style;

        @Option(
                names = "--short-names",
                description =
                        "Its clients say `orders`. With neither option a login keeps its style, and a new one has full names only if all the tenant's others do.")
        boolean shortNames;

        @Option(names = "--new", description = "Confirm that the label was never used, if asked to.")
        boolean isNew;

        @Mixin
        ClientSettings settings;

        @Override
        void run(TenantClient tenants) throws IOException {
            if (shortNames && style.given) {
                throw new CommandFailure(CommandFailure.MISUSED, "give --short-names or --full-names, not both");
            }
            String secret = password.get();
            ClientSettings.Writer files = settings.prepare(api.bootstrap);
            ApiException unheard = null;
            try {
                tenants.putLogin(
                        login, Verifier.of(secret), shortNames ? TenantReport.Names.SHORT : style.names(), isNew);
            } catch (ApiException e) {
                if (!e.isSaved()) {
                    throw e;
                }
                unheard = e;
            }
            // A password that is saved must be shown, even if the old one still works somewhere.
            password.print(login, secret, output);
            files.write(login, secret);
            if (unheard != null) {
                throw unheard;
            }
            requireInForce(tenants);
        }
    }

    @Command(
            name = "revoke",
            description = "Remove a login, and close its connections.",
            footer = "%nExample:%n  quire tenant revoke acme.2026")
    static final class Revoke extends Verb {
        @Parameters(paramLabel = "LOGIN")
        String login;

        @Override
        void run(TenantClient tenants) throws IOException {
            tenants.revoke(login);
            requireInForce(tenants);
            output.print(Map.of("revoked", login), () -> "Revoked " + login + ".");
        }
    }

    @Command(
            name = "access-key",
            description = "Show a login's key for SQS's API. It changes with the login's password.",
            footer = "%nExample:%n  quire tenant access-key acme")
    static final class ShowAccessKey extends Verb {
        @Parameters(paramLabel = "LOGIN")
        String login;

        @Override
        void run(TenantClient tenants) throws IOException {
            AccessKey key = tenants.accessKey(login);
            output.print(
                    key,
                    () -> "AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s"
                            .formatted(key.accessKeyId(), key.secretAccessKey()));
        }
    }

    @Command(
            name = "quota",
            description = "Change a tenant's quotas, at once. For '*', the defaults.",
            footer =
                    "%nExample:%n  quire tenant quota acme bytes-in=10MB retention-ms=7d partitions=unlimited groups=default")
    static final class SetQuotas extends Verb {
        @Parameters(index = "0", paramLabel = "TENANT")
        String name;

        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "QUOTA=LIMIT",
                description =
                        "bytes-in, bytes-out and requests (each a second), partitions, groups, group-members, group-bytes, transactional-ids, connections, stored-bytes, retention-ms.")
        Map<String, String> limits = new LinkedHashMap<>();

        @Override
        void run(TenantClient tenants) throws IOException {
            // In the URL it would pass for the tenant's name.
            if (limits.containsKey("tenant")) {
                throw new CommandFailure(CommandFailure.MISUSED, "there is no quota tenant");
            }
            tenants.setQuotas(name, limits);
            Describe.print(tenants.describe(name), output);
        }
    }

    @Command(
            name = "delete",
            description = "Remove a tenant, and close its connections.",
            footer = "%nExample:%n  quire tenant delete acme --with-topics")
    static final class Delete extends Verb {
        @Parameters(paramLabel = "TENANT")
        String name;

        @Option(names = "--with-topics", description = "Delete its topics too. Otherwise it must have none.")
        boolean withTopics;

        @Override
        void run(TenantClient tenants) throws IOException {
            tenants.delete(name, withTopics);
            requireInForce(tenants);
            output.print(Map.of("deleted", name), () -> "Deleted tenant " + name + ".");
        }
    }
}
