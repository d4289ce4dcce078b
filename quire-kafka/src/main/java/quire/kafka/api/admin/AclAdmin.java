package quire.kafka.api.admin;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.CreateAclsResponseData.AclCreationResult;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsFilterResult;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DeleteAclsResponse;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;
import quire.kafka.Caller;
import quire.kafka.RequestContext;
import quire.kafka.acl.AclBindings;
import quire.kafka.cluster.PartitionLocator;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Audited;
import quire.kafka.spec.Cost;
import quire.kafka.spec.NameFields;
import quire.kafka.spec.OnDisconnect;
import quire.kafka.spec.RequiredAccess;
import quire.model.metadata.Acl;
import quire.model.metadata.Login;
import quire.model.metadata.TenantAcls;
import quire.model.metadata.TenantCommand;

/** CreateAcls, DescribeAcls and DeleteAcls, for the caller's own tenant. {@link AclBindings} translates their names. */
public record AclAdmin(PartitionLocator locator) {
    /** Each filter lists all that it matches, even if another does too. */
    private static final int MAX_MATCHES = 4 * TenantAcls.MAX_ACLS;

    private static final String UNKNOWN_CODE = "The filter has a code that means nothing.";

    public List<ApiSpec> specs() {
        return List.of(
                ApiSpec.of(
                        ApiKeys.CREATE_ACLS,
                        CreateAclsRequestData.class,
                        r -> RequiredAccess.ownCluster(AclOperation.ALTER)
                                .about(r.creations().stream()
                                        .limit(TenantAcls.MAX_ACLS)
                                        .map(each -> inWords(
                                                each.permissionType(),
                                                each.principal(),
                                                each.host(),
                                                each.operation(),
                                                each.resourceType(),
                                                each.resourcePatternType(),
                                                each.resourceName()))),
                        NameFields.NONE.plain("creations.resourceName", "creations.principal"),
                        Cost.of(SelfService.MAX_FRAME_BYTES, Cost.Reply.LIKE_REQUEST),
                        Audited.ALWAYS,
                        OnDisconnect.CANCEL_AT_CONTROLLER,
                        this::create),
                ApiSpec.of(
                        ApiKeys.DESCRIBE_ACLS,
                        DescribeAclsRequestData.class,
                        _ -> RequiredAccess.ownCluster(AclOperation.DESCRIBE),
                        NameFields.NONE.plain(
                                "resourceNameFilter",
                                "principalFilter",
                                "hostFilter",
                                "resources.resourceName",
                                "resources.acls.principal"),
                        Cost.of(SelfService.MAX_FRAME_BYTES, Cost.Reply.OPEN_ENDED),
                        Audited.IF_REFUSED,
                        OnDisconnect.SKIP,
                        (context, request) ->
                                locator.whenCurrent(() -> describe(context.caller(), request), context.executor())),
                ApiSpec.of(
                        ApiKeys.DELETE_ACLS,
                        DeleteAclsRequestData.class,
                        r -> RequiredAccess.ownCluster(AclOperation.ALTER)
                                .about(r.filters().stream()
                                        .limit(TenantAcls.MAX_ACLS)
                                        .map(each -> inWords(
                                                each.permissionType(),
                                                each.principalFilter(),
                                                each.hostFilter(),
                                                each.operation(),
                                                each.resourceTypeFilter(),
                                                each.patternTypeFilter(),
                                                each.resourceNameFilter()))),
                        NameFields.NONE.plain(
                                "filters.resourceNameFilter",
                                "filters.principalFilter",
                                "filters.hostFilter",
                                "filterResults.matchingAcls.resourceName",
                                "filterResults.matchingAcls.principal"),
                        Cost.of(SelfService.MAX_FRAME_BYTES, Cost.Reply.OPEN_ENDED),
                        Audited.ALWAYS,
                        OnDisconnect.CANCEL_AT_CONTROLLER,
                        this::delete));
    }

    /** The name comes last, since the audit log cuts what is long. */
    private static String inWords(
            byte permission,
            @Nullable String principal,
            @Nullable String host,
            byte operation,
            byte type,
            byte pattern,
            @Nullable String name) {
        return Stream.of(
                        AclPermissionType.fromCode(permission),
                        AclOperation.fromCode(operation),
                        principal,
                        host,
                        ResourceType.fromCode(type),
                        PatternType.fromCode(pattern),
                        name)
                .map(part -> Objects.toString(part, "ANY"))
                .collect(Collectors.joining(","));
    }

    private CompletableFuture<CreateAclsResponseData> create(RequestContext context, CreateAclsRequestData request) {
        SelfService.requireFew(request.creations().size(), TenantAcls.MAX_ACLS);
        var response = new CreateAclsResponseData();
        ControllerCommands.Plan plan = (commands, catalog) -> {
            Login asker = SelfService.asker(context.caller(), AclOperation.ALTER);
            catalog.requireController();
            List<Acl> added = new ArrayList<>();
            List<AclCreationResult> awaited = new ArrayList<>();
            for (var asked : request.creations()) {
                var result = new AclCreationResult().setErrorMessage(null);
                response.results().add(result);
                try {
                    added.add(AclBindings.of(asker).aclOf(asked));
                    awaited.add(result);
                } catch (InvalidRequestException e) {
                    result.setErrorCode(Errors.INVALID_REQUEST.code()).setErrorMessage(e.getMessage());
                }
            }
            if (!added.isEmpty()) {
                commands.add(
                        () -> new TenantCommand.ChangeAcls(asker, added, List.of()),
                        error -> awaited.forEach(result ->
                                result.setErrorCode(error.error().code()).setErrorMessage(error.message())));
            }
        };
        return ControllerCommands.afterSync(locator, context, ControllerCommands.DEFAULT_TIMEOUT_MILLIS, false, plan)
                .thenApply(_ -> response);
    }

    private DescribeAclsResponseData describe(Caller caller, DescribeAclsRequestData request) {
        Map<Acl, AclBinding> acls = aclsOf(SelfService.asker(caller, AclOperation.DESCRIBE), caller);
        var filter = new AclBindingFilter(
                new ResourcePatternFilter(
                        ResourceType.fromCode(request.resourceTypeFilter()),
                        request.resourceNameFilter(),
                        PatternType.fromCode(request.patternTypeFilter())),
                new AccessControlEntryFilter(
                        request.principalFilter(),
                        request.hostFilter(),
                        AclOperation.fromCode(request.operation()),
                        AclPermissionType.fromCode(request.permissionType())));
        if (filter.isUnknown()) {
            return new DescribeAclsResponseData()
                    .setErrorCode(Errors.INVALID_REQUEST.code())
                    .setErrorMessage(UNKNOWN_CODE);
        }
        return new DescribeAclsResponseData()
                .setResources(DescribeAclsResponse.aclsResources(
                        acls.values().stream().filter(filter::matches).toList()));
    }

    private CompletableFuture<DeleteAclsResponseData> delete(RequestContext context, DeleteAclsRequestData request) {
        SelfService.requireFew(request.filters().size(), TenantAcls.MAX_ACLS);
        var response = new DeleteAclsResponseData();
        ControllerCommands.Plan plan = (commands, catalog) -> {
            Login asker = SelfService.asker(context.caller(), AclOperation.ALTER);
            catalog.requireController();
            Map<Acl, AclBinding> acls = aclsOf(asker, context.caller());
            List<Acl> removed = new ArrayList<>();
            for (var asked : request.filters()) {
                var filter = new AclBindingFilter(
                        new ResourcePatternFilter(
                                ResourceType.fromCode(asked.resourceTypeFilter()),
                                asked.resourceNameFilter(),
                                PatternType.fromCode(asked.patternTypeFilter())),
                        new AccessControlEntryFilter(
                                asked.principalFilter(),
                                asked.hostFilter(),
                                AclOperation.fromCode(asked.operation()),
                                AclPermissionType.fromCode(asked.permissionType())));
                var result = new DeleteAclsFilterResult().setErrorMessage(null);
                response.filterResults().add(result);
                if (filter.isUnknown()) {
                    result.setErrorCode(Errors.INVALID_REQUEST.code()).setErrorMessage(UNKNOWN_CODE);
                    continue;
                }
                acls.forEach((acl, binding) -> {
                    if (filter.matches(binding)) {
                        removed.add(acl);
                        result.matchingAcls().add(DeleteAclsResponse.matchingAcl(binding, ApiError.NONE));
                    }
                });
                if (removed.size() > MAX_MATCHES) {
                    throw Errors.INVALID_REQUEST.exception(
                            "The filters match the same ACLs over and over. None was deleted.");
                }
            }
            Consumer<ApiError> answer = error -> {
                if (error.isFailure()) {
                    response.filterResults()
                            .forEach(result -> result.setErrorCode(error.error().code())
                                    .setErrorMessage(error.message())
                                    .setMatchingAcls(List.of()));
                }
            };
            if (removed.isEmpty()) {
                commands.confirmRevocations(asker.tenant(), answer);
            } else {
                commands.add(
                        () -> new TenantCommand.ChangeAcls(
                                asker, List.of(), removed.stream().distinct().toList()),
                        answer);
            }
        };
        return ControllerCommands.afterSync(locator, context, ControllerCommands.DEFAULT_TIMEOUT_MILLIS, false, plan)
                .thenApply(_ -> response);
    }

    private Map<Acl, AclBinding> aclsOf(Login asker, Caller caller) {
        AclBindings bindings = AclBindings.of(asker);
        Map<Acl, AclBinding> acls = new LinkedHashMap<>();
        locator.catalog()
                .tenants()
                .acls(asker.tenant(), caller.tenantId())
                .acls()
                .forEach(acl -> acls.put(acl, bindings.bindingOf(acl)));
        return acls;
    }
}
