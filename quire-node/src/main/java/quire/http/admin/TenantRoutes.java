package quire.http.admin;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import quire.http.ApiException;
import quire.http.NodeView;
import quire.http.Request;
import quire.http.Response;
import quire.http.report.TenantReport;
import quire.input.Unit;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Catalog;
import quire.model.metadata.Login;
import quire.model.metadata.Quota;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.Topic;
import quire.security.Verifier;

/** The URLs about tenants. A password goes no further than this class: the controller gets its verifier. Calls block. */
public record TenantRoutes(NodeView node, OperatorCommands orders) {
    private static final SecureRandom SALTS = new SecureRandom();

    public Response list() {
        Catalog catalog = node.syncedCatalog();
        return Response.json(catalog.tenants().all().stream()
                .map(Tenant::name)
                .filter(name -> !name.equals(Tenant.DEFAULTS))
                .sorted()
                .map(name -> TenantReport.of(name, catalog))
                .toList());
    }

    public Response describe(Request request) {
        return Response.json(TenantReport.of(request.text("name"), node.syncedCatalog()));
    }

    /** Answers with why each tenant wasn't created, or an empty string if it was. */
    public Response create(Request request) {
        List<AdminCommand> commands = Stream.of(request.json(TenantReport.Wanted[].class))
                .<AdminCommand>map(wanted -> {
                    if (wanted == null || nameOf(wanted).equals(Tenant.DEFAULTS)) {
                        throw new ApiException(
                                ApiException.BAD_REQUEST,
                                "each tenant needs a name, which can't be " + Tenant.DEFAULTS);
                    }
                    List<Login> logins = wanted.hasLogin()
                            ? List.of(login(wanted, wanted.names() != TenantReport.Names.FULL))
                            : List.of();
                    return new TenantCommand.Create(
                            new Tenant(nameOf(wanted), logins, Map.of()),
                            SALTS.nextLong(),
                            !request.flag("adopt-topics"));
                })
                .toList();
        return Response.json(orders.giveAll(request, commands).join().stream()
                .map(AdminResult::message)
                .toList());
    }

    public AdminCommand putLogin(Request request) {
        TenantReport.Wanted wanted = request.json(TenantReport.Wanted.class);
        boolean shortNames = wanted.names() == null
                ? inheritsShortNames(nameOf(wanted))
                : wanted.names() == TenantReport.Names.SHORT;
        return new TenantCommand.PutLogin(login(wanted, shortNames), request.flag("new"));
    }

    /** Clients move to a new login to change their password, and its style must not rename their topics. */
    private boolean inheritsShortNames(String name) {
        Tenant tenant = node.syncedCatalog().tenants().named(Login.tenantOf(name));
        if (tenant == null || tenant.logins().isEmpty()) {
            return true;
        }
        return tenant.login(name) instanceof Login existing
                ? existing.shortNames()
                : tenant.logins().stream().anyMatch(Login::shortNames);
    }

    /** The controller can't tell a misspelt login from a repeated request, and would call both a success. */
    public AdminCommand revoke(Request request) {
        String name = request.text("name");
        if (node.syncedCatalog().tenants().login(name) == null) {
            throw new ApiException(ApiException.NOT_FOUND, "there is no login " + name);
        }
        return new TenantCommand.Revoke(name);
    }

    public AdminCommand delete(Request request) {
        return new TenantCommand.Delete(
                TenantReport.of(request.text("name"), node.syncedCatalog()).name(), request.flag("with-topics"));
    }

    public static AdminCommand setSuspended(Request request, boolean suspended) {
        return new TenantCommand.SetSuspended(request.text("name"), suspended);
    }

    public static AdminCommand setQuotas(Request request) {
        Map<Quota, Long> limits = new HashMap<>();
        for (String key : request.parameters().keySet()) {
            if (!key.equals("tenant")) {
                Quota quota = Quota.withKey(key)
                        .orElseThrow(() -> new ApiException(
                                ApiException.BAD_REQUEST,
                                "there is no quota " + key + "; there are "
                                        + Stream.of(Quota.values())
                                                .map(Quota::key)
                                                .toList()));
                limits.put(quota, limit(key, request.text(key)));
            }
        }
        return new TenantCommand.SetQuotas(request.text("tenant"), limits);
    }

    private static long limit(String key, String text) {
        Unit unit = Unit.ofKey(key);
        return switch (text) {
            case "default" -> -1;
            case "unlimited" -> Quota.UNLIMITED;
            default ->
                unit.parse(text)
                        .filter(limit -> limit >= 0)
                        .orElseThrow(() -> new ApiException(
                                ApiException.BAD_REQUEST,
                                key + " must be " + unit.describe("") + ", unlimited or default"));
        };
    }

    private static Login login(TenantReport.Wanted wanted, boolean shortNames) {
        return new Login(
                nameOf(wanted),
                verifierOf(wanted).encode(),
                shortNames && !Login.tenantOf(nameOf(wanted)).equals(Topic.DEFAULT_TENANT));
    }

    private static Verifier verifierOf(TenantReport.Wanted wanted) {
        if ((wanted.password() == null) == (wanted.verifier() == null)) {
            throw new ApiException(ApiException.BAD_REQUEST, wanted.name() + " needs either a password or a verifier");
        }
        if (wanted.password() instanceof String password) {
            Verifier.objectionTo(password).ifPresent(objection -> {
                throw new ApiException(ApiException.BAD_REQUEST, wanted.name() + ": " + objection);
            });
            return Verifier.of(password);
        }
        try {
            return Verifier.decode(Objects.requireNonNull(wanted.verifier()));
        } catch (IllegalArgumentException _) {
            throw new ApiException(ApiException.BAD_REQUEST, "the verifier of " + wanted.name() + " is malformed");
        }
    }

    private static String nameOf(TenantReport.Wanted wanted) {
        return Objects.toString(wanted.name(), "");
    }
}
