package quire.kafka.api.admin;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData.AlterUserScramCredentialsResult;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.CredentialInfo;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.DescribeUserScramCredentialsResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import quire.kafka.Caller;
import quire.kafka.RequestContext;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Login;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.Tenants;
import quire.security.Credential;
import quire.security.Scram;
import quire.security.Verifier;

/**
 * DescribeUserScramCredentials and AlterUserScramCredentials. A login's name is what its clients log in with, so it begins with
 * its tenant's in both styles of names.
 */
public record LoginAdmin(PartitionLocator locator) {
    /** Enough to replace every login at once. */
    private static final int MAX_CHANGES = 4 * Tenant.MAX_LOGINS;

    private record Edit(String login, UnaryOperator<Verifier> change) {}

    public List<ApiSpec> specs() {
        return List.of(
                ApiSpec.of(
                        ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS,
                        DescribeUserScramCredentialsRequestData.class,
                        _ -> RequiredAccess.ownCluster(AclOperation.DESCRIBE),
                        NameFields.NONE.plain("users.name", "results.user"),
                        Cost.of(SelfService.MAX_FRAME_BYTES, Cost.Reply.REPORT),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        (context, request) ->
                                locator.whenCurrent(() -> describe(context.caller(), request), context.executor())),
                ApiSpec.of(
                        ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
                        AlterUserScramCredentialsRequestData.class,
                        r -> RequiredAccess.ownCluster(AclOperation.ALTER)
                                .about(Stream.concat(
                                                r.deletions().stream().map(each -> "delete:" + each.name()),
                                                r.upsertions().stream().map(each -> "set:" + each.name()))
                                        .limit(MAX_CHANGES)),
                        NameFields.NONE.plain(
                                "deletions.name",
                                "upsertions.name",
                                "upsertions.salt",
                                "upsertions.saltedPassword",
                                "results.user"),
                        Cost.of(SelfService.MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.ALWAYS,
                        OnDisconnect.CANCEL_AT_CONTROLLER,
                        this::alter));
    }

    private DescribeUserScramCredentialsResponseData describe(
            Caller caller, DescribeUserScramCredentialsRequestData request) {
        Tenants tenants = locator.catalog().tenants();
        Stream<Tenant> seen =
                caller.tenant() instanceof String own ? Stream.ofNullable(tenants.named(own)) : tenants.all().stream();
        Map<String, Login> logins = new TreeMap<>();
        seen.filter(_ -> caller.isCurrent())
                .flatMap(tenant -> tenant.logins().stream())
                .forEach(login -> logins.put(login.name(), login));
        var wanted = new DuplicateNames<>(
                request.users() == null || request.users().isEmpty()
                        ? List.copyOf(logins.keySet())
                        : request.users().stream().map(user -> user.name()).toList(),
                name -> name);
        var response = new DescribeUserScramCredentialsResponseData().setErrorMessage(null);
        for (String name : wanted.distinct()) {
            var result = new DescribeUserScramCredentialsResult().setUser(name).setErrorMessage(null);
            response.results().add(result);
            if (wanted.isRepeated(name)) {
                result.setErrorCode(Errors.DUPLICATE_RESOURCE.code()).setErrorMessage("The request names it twice.");
            } else if (logins.get(name) instanceof Login login) {
                Verifier.decode(login.verifier())
                        .credentials()
                        .forEach(credential -> result.credentialInfos()
                                .add(new CredentialInfo()
                                        .setMechanism(ScramMechanism.fromMechanismName(
                                                        credential.scram().mechanism())
                                                .type())
                                        .setIterations(credential.iterations())));
            } else {
                result.setErrorCode(Errors.RESOURCE_NOT_FOUND.code()).setErrorMessage("You have no such login.");
            }
        }
        return response;
    }

    private CompletableFuture<AlterUserScramCredentialsResponseData> alter(
            RequestContext context, AlterUserScramCredentialsRequestData request) {
        SelfService.requireFew(request.deletions().size() + request.upsertions().size(), MAX_CHANGES);
        var edits = new DuplicateNames<>(
                Stream.concat(
                                request.deletions().stream().map(LoginAdmin::deletion),
                                request.upsertions().stream().map(LoginAdmin::upsertion))
                        .toList(),
                Edit::login);
        Caller caller = context.caller();
        var response = new AlterUserScramCredentialsResponseData();
        ControllerCommands.Plan plan = (commands, catalog) -> {
            Login asker = SelfService.asker(caller, AclOperation.ALTER);
            catalog.requireController();
            // Its own goes last, since the controller takes no more from a login that has changed.
            for (Edit edit : edits.distinct().stream()
                    .sorted(Comparator.comparing(each -> each.login.equals(asker.name())))
                    .toList()) {
                var result = new AlterUserScramCredentialsResult().setUser(edit.login);
                response.results().add(result);
                caller.setChangingOwnLogin(edit.login.equals(asker.name()));
                commands.add(() -> command(asker, edit, edits), error -> {
                    result.setErrorCode(error.error().code()).setErrorMessage(error.message());
                    if (edit.login.equals(asker.name())) {
                        caller.setChangingOwnLogin(
                                (error.isSuccess() || error.is(Errors.REQUEST_TIMED_OUT)) && caller.isRevoked());
                    }
                });
            }
            var absent = response.results().stream()
                    .filter(result -> result.errorCode() == Errors.RESOURCE_NOT_FOUND.code())
                    .toList();
            if (!absent.isEmpty()) {
                commands.confirmRevocations(
                        asker.tenant(),
                        error -> absent.forEach(result ->
                                result.setErrorCode(error.error().code()).setErrorMessage(error.message())));
            }
        };
        return ControllerCommands.afterSync(locator, context, ControllerCommands.DEFAULT_TIMEOUT_MILLIS, false, plan)
                .whenComplete(
                        (_, failure) -> caller.setChangingOwnLogin(failure == null && caller.isChangingOwnLogin()))
                .thenApply(_ -> response);
    }

    /** Another tenant's login is refused by its name alone. */
    private AdminCommand command(Login asker, Edit edit, DuplicateNames<Edit> edits) {

        if (!Login.isLegalName(edit.login) || !Login.tenantOf(edit.login).equals(asker.tenant())) {
            throw Errors.UNACCEPTABLE_CREDENTIAL.exception(Login.namingRule(asker.tenant()));
        }
        String before =
                locator.catalog().tenants().login(edit.login) instanceof Login present ? present.verifier() : "";
        Verifier after = edit.change.apply(before.isEmpty() ? Verifier.NONE : Verifier.decode(before));
        if (edits.isRepeated(edit)) {
            throw Errors.DUPLICATE_RESOURCE.exception("A request can make one change to a login.");
        }
        return new TenantCommand.SetVerifier(asker, edit.login, before, after.encode());
    }

    private static Edit deletion(AlterUserScramCredentialsRequestData.ScramCredentialDeletion asked) {
        return new Edit(asked.name(), verifier -> {
            Scram scram = scramOf(asked.mechanism());
            if (verifier.find(scram).isEmpty()) {
                throw Errors.RESOURCE_NOT_FOUND.exception("You have no such login with " + scram.mechanism() + ".");
            }
            return verifier.without(scram);
        });
    }

    private static Edit upsertion(AlterUserScramCredentialsRequestData.ScramCredentialUpsertion asked) {
        return new Edit(asked.name(), verifier -> {
            try {
                return verifier.with(Credential.of(
                        scramOf(asked.mechanism()), asked.iterations(), asked.salt(), asked.saltedPassword()));
            } catch (IllegalArgumentException e) {
                throw Errors.UNACCEPTABLE_CREDENTIAL.exception(e.getMessage());
            }
        });
    }

    private static Scram scramOf(byte mechanism) {
        return switch (ScramMechanism.fromType(mechanism)) {
            case SCRAM_SHA_256 -> Scram.SHA_256;
            case SCRAM_SHA_512 -> Scram.SHA_512;
            case UNKNOWN ->
                throw Errors.UNSUPPORTED_SASL_MECHANISM.exception(
                        "The mechanisms are SCRAM-SHA-256 and SCRAM-SHA-512.");
        };
    }
}
