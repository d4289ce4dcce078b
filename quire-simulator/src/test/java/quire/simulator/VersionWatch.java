package quire.simulator;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quire.model.Message;
import quire.model.codec.Coded;
import quire.model.codec.Since;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Build;
import quire.model.metadata.ChangeSet;
import quire.protocol.ControlMessage;

/**
 * Checks that no message has a kind or a field {@link Since} a later cluster version, nor any journal entry or commit in it. A simulated
 * older release runs today's code, and so wouldn't notice. A kind of message may go to a node whose build knows it.
 */
final class VersionWatch {
    private record Field(String name, int since, Method accessor) {}

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return Stream.of(type.getRecordComponents())
                    .map(VersionWatch::fieldOf)
                    .toList();
        }
    };

    private final SimulatedCluster cluster;

    /** Controllers that are restored go back, but their nodes don't. */
    private int version = Build.THIS.oldest();

    VersionWatch(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void onSent(NodeProcess sender, int to, Message message) {
        version = Math.max(version, cluster.clusterVersion());
        if (version < Build.THIS.newest()) {
            int known = sender.broker.cluster().versions().newestOf(to);
            check(
                    message instanceof ControlMessage.Commit(byte[] changes) ? ChangeSet.decode(changes) : message,
                    known);
        }
    }

    private void check(@Nullable Object value, int knownToReceiver) {
        switch (value) {
            case Collection<?> items -> items.forEach(item -> check(item, knownToReceiver));
            case Map<?, ?> map -> check(map.values(), knownToReceiver);
            // One that is under way when an older controller takes over is sent again, and times out.
            case AdminCommand.AboutDisks _ -> {}
            case Record record -> {
                if (sinceOf(record.getClass())
                        > (record instanceof Message ? Math.max(version, knownToReceiver) : version)) {
                    throw cluster.world.violation("%s is sent at cluster version %d", record, version);
                }
                for (Field field : FIELDS.get(record.getClass())) {
                    Object part = valueOf(field, record);
                    if (field.since > version && !isDefault(part)) {
                        throw cluster.world.violation(
                                "%s of %s is sent at cluster version %d", field.name, record, version);
                    }
                    check(part, knownToReceiver);
                }
            }
            case null, default -> {}
        }
    }

    private static boolean isDefault(@Nullable Object value) {
        return switch (value) {
            case Number number -> number.longValue() == 0;
            case Boolean flag -> !flag;
            case String text -> text.isEmpty();
            case byte[] bytes -> bytes.length == 0;
            case Collection<?> items -> items.isEmpty();
            case Map<?, ?> map -> map.isEmpty();
            case Coded constant -> constant.code() == 0;
            case Record record ->
                FIELDS.get(record.getClass()).stream().allMatch(field -> isDefault(valueOf(field, record)));
            case null, default -> value == null;
        };
    }

    private static Field fieldOf(RecordComponent component) {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        return new Field(component.getName(), sinceOf(component), accessor);
    }

    private static int sinceOf(AnnotatedElement element) {
        return element.getAnnotation(Since.class) instanceof Since since ? since.value() : 0;
    }

    private static @Nullable Object valueOf(Field field, Record record) {
        try {
            return field.accessor.invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
