package quire.controller.admin;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.AdminResult;
import quire.model.metadata.Catalog;
import quire.model.metadata.Quota;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.Tenants;
import quire.model.metadata.Topic;

/**
 * Whose turn an admin call takes: that of the tenant whose topics, or own logins and ACLs, it is about. Other calls have the turns of three made-up
 * tenants, whose names hold a dot, as no real one's can.
 */
public final class AdminCallers {
    /** A node's syncs and producer ids. It has one of each out at most, and neither waits for anybody. */
    public static final String NODE = ".node";

    /** Commands about nodes, journals and tenants. */
    static final String OPERATOR = ".operator";

    /** A call about several tenants' topics, which only an operator can make. It has one turn, not one for each. */
    static final String SEVERAL = ".several";

    private static final int LEAST_COMMANDS = 2000;
    private static final int MOST_COMMANDS = 200_000;

    private AdminCallers() {}

    public static String of(List<AdminCommand> commands, Catalog catalog) {
        List<String> owners = commands.stream()
                .map(command -> of(command, catalog))
                .filter(Objects::nonNull)
                .distinct()
                .limit(2)
                .toList();
        return owners.size() == 1 ? owners.getFirst() : SEVERAL;
    }

    /** Null for a topic that is gone, or a tenant could escape its own turn by naming one that it has just deleted. */
    private static @Nullable String of(AdminCommand command, Catalog catalog) {
        return switch (command) {
            case AdminCommand.CreateTopic create when create.name().equals(Topic.GROUPS) -> Topic.GROUPS;
            case AdminCommand.CreateTopic create -> Topic.tenantOf(create.name());
            case AdminCommand.DeleteTopic delete -> ownerOf(delete.number(), catalog);
            case AdminCommand.GrowTopic grow -> ownerOf(grow.number(), catalog);
            case AdminCommand.ConfigureTopic configure -> ownerOf(configure.number(), catalog);
            case AdminCommand.MakeRoomForLetters room -> ownerOf(room.number(), catalog);
            case AdminCommand.ConfigureGroup configure -> Topic.tenantOf(configure.group());
            case TenantCommand.SelfService own -> own.asker().tenant();
            default -> OPERATOR;
        };
    }

    private static @Nullable String ownerOf(long topicNumber, Catalog catalog) {
        return catalog.topic(topicNumber) instanceof Topic topic ? topic.tenant() : null;
    }

    /** Enough to create all that its quota allows, and delete it again. No more may wait on a node, or go unpaced. */
    public static int mostCommandsAtOnce(String caller, Tenants tenants) {
        return 2 * Math.clamp(partitionLimit(caller, tenants), LEAST_COMMANDS / 2, MOST_COMMANDS / 2);
    }

    /** The answer to each command of a call that has more than {@link #mostCommandsAtOnce}. */
    public static AdminResult tooMany(int most) {
        return AdminResult.refused(
                AdminResult.Code.OVER_QUOTA, "one call may make at most " + most + " changes; none was made");
    }

    static long partitionLimit(String caller, Tenants tenants) {
        return caller.startsWith(".") ? Quota.UNLIMITED : tenants.limit(caller, Quota.PARTITIONS);
    }
}
