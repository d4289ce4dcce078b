package quire.controller.admin;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Catalog;
import quire.model.metadata.Change;
import quire.model.metadata.ChangeSet;
import quire.model.metadata.Login;
import quire.model.metadata.RestoreStep;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.Topic;

/**
 * When each topic, tenant, node or journal was last the subject of a command. A client that gives up on one node repeats
 * its command through another and goes on, so a command that a later one has overtaken may no longer be wanted.
 */
public final class RecentSubjects {
    /** More than one call may have, or a long one would be overtaken by itself. */
    private static final int MAX_SUBJECTS = 250_000;

    /** The version that had the last command about each, oldest first. */
    private final Long2LongLinkedOpenHashMap versions = new Long2LongLinkedOpenHashMap();

    /** Any subject may have had a command up to this version. */
    private long forgottenVersion;

    public RecentSubjects(long version) {
        forgottenVersion = version;
    }

    /** Null for a command that does no harm late. */
    static @Nullable Long subjectOf(AdminCommand command, Catalog catalog) {
        return nameOfSubject(command, catalog) instanceof String name ? digest(name) : null;
    }

    /** A strong one, so that no tenant can find a name that stands in another's way. */
    private static long digest(String name) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(name.getBytes(StandardCharsets.UTF_8)))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static @Nullable String nameOfSubject(AdminCommand command, Catalog catalog) {
        return switch (command) {
            case AdminCommand.CreateTopic create -> "topic " + create.name();
            case AdminCommand.DeleteTopic delete -> topic(delete.number(), catalog);
            case AdminCommand.GrowTopic grow -> topic(grow.number(), catalog);
            case AdminCommand.ConfigureTopic configure -> topic(configure.number(), catalog);
            case AdminCommand.MakeRoomForLetters _ -> null;
            case AdminCommand.ConfigureGroup configure -> "group " + configure.group();
            case AdminCommand.SetDuty duty -> "node " + duty.node();
            case AdminCommand.ResetCapacity reset -> "node " + reset.node();
            case AdminCommand.DeclareLost lost -> "node " + lost.node();
            case AdminCommand.TrustCopies _ -> "copied folders";
            case AdminCommand.ResumeDeletions _ -> "the bucket";
            case AdminCommand.FinaliseUpgrade _ -> "the cluster version";
            case RestoreStep _ -> null;
            case AdminCommand.AcceptLoss loss -> "journal " + loss.journal();
            case AdminCommand.SetControllers _ -> "controllers";
            case TenantCommand.Create create -> "tenant " + create.tenant().name();
            case TenantCommand.Delete delete -> "tenant " + delete.tenant();
            case TenantCommand.PutLogin put -> "tenant " + put.login().tenant();
            case TenantCommand.Revoke revoke -> "tenant " + Login.tenantOf(revoke.login());
            case TenantCommand.SetVerifier set -> "tenant " + set.asker().tenant();
            case TenantCommand.ChangeAcls change -> "acls " + change.asker().tenant();
            case TenantCommand.SetQuotas quotas -> "tenant " + quotas.tenant();
            case TenantCommand.SetSuspended suspension -> "tenant " + suspension.tenant();
            case AdminCommand.MovePartitions _, AdminCommand.ReserveProducerIds _, AdminCommand.Sync _ -> null;
        };
    }

    /** A deleted topic's number is never used again. */
    private static @Nullable String topic(long number, Catalog catalog) {
        return catalog.topic(number) instanceof Topic topic ? "topic " + topic.name() : null;
    }

    boolean mayHaveChangedIn(long versionOrLater, long subject) {
        return versions.getOrDefault(subject, forgottenVersion) >= versionOrLater;
    }

    /** Every controller keeps up, so that a failover turns no request back. */
    public void add(ChangeSet committed) {
        for (Change change : committed.changes()) {
            if (change instanceof Change.PutReceipt put) {
                put.receipt().subjects().forEach(subject -> versions.putAndMoveToLast(subject, committed.version()));
            }
        }
        while (versions.size() > MAX_SUBJECTS) {
            forgottenVersion = versions.removeFirstLong();
        }
    }
}
