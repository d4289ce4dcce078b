package quire.protocol;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import quire.model.Message;
import quire.model.codec.ByteWriter;
import quire.model.codec.Kinds;
import quire.model.codec.Since;
import quire.model.entry.BatchBytes;
import quire.model.entry.FeaturePayload;
import quire.model.entry.Payload;
import quire.model.metadata.AcceptedLosses;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.Change;
import quire.model.metadata.Controllers;
import quire.model.metadata.ForgottenTopics;
import quire.model.metadata.GroupSettings;
import quire.model.metadata.JournalRequest;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Lineage;
import quire.model.metadata.NodeInfo;
import quire.model.metadata.PieceAudit;
import quire.model.metadata.Receipt;
import quire.model.metadata.Restoration;
import quire.model.metadata.Route;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantAcls;
import quire.model.metadata.Topic;
import quire.model.metadata.TopicWriters;
import quire.model.metadata.Versions;
import quire.protocol.Layout.Plain;
import quire.protocol.Layout.Sequence;
import quire.protocol.Layout.Struct;
import quire.registry.EntryCodec;
import quire.registry.StateMachines;

/** Makes a {@link Layout} for any type that is sent or stored, with a different value in each field. */
final class Samples {
    static final Map<Class<?>, Kinds<?>> FAMILIES = Map.of(
            Message.class,
            MessageCodec.KINDS,
            Change.class,
            Change.KINDS,
            Payload.class,
            EntryCodec.KINDS,
            AdminCommand.class,
            AdminCommand.KINDS,
            JournalRequest.class,
            JournalRequest.KINDS);

    /** These three stand for classes that aren't records. */
    record TopicRow(
            String name,
            long number,
            long salt,
            long firstNewProducerId,
            List<Integer> journals,
            List<Long> additions,
            Map<String, String> settings,
            TopicWriters writers,
            int highestBatchLimit) {}

    record CatalogRows(
            long nextTopicNumber,
            long deletions,
            List<Topic> topics,
            List<Integer> deletedNames,
            List<Tenant> tenants,
            List<TenantAcls> acls,
            List<GroupSettings> groups) {}

    record Snapshot(
            long version,
            Lineage lineage,
            long clusterId,
            long nextProducerId,
            List<NodeInfo> nodes,
            List<JournalRow> journals,
            List<Route> routes,
            CatalogRows catalog,
            List<Receipt> receipts,
            PieceAudit audit,
            List<Integer> retiredNodes,
            Forgotten forgotten,
            AcceptedLosses acceptedLosses,
            Controllers controllers,
            Versions versions,
            Restoration restoration,
            @Since(4) boolean hasBucket) {}

    record Forgotten(List<ForgottenTopics.Owner> owners, List<Long> deleted) {}

    final Set<Class<?>> recordsMet = new HashSet<>();
    private final int listItems;
    private int next = 1;

    Samples(int listItems) {
        this.listItems = listItems;
    }

    static Stream<Class<?>> kindsOf(Class<?> type) {
        if (type == Message.class) {
            return MessageCodec.FAMILIES.stream().flatMap(family -> kindsOf(family.type()));
        }
        if (type == FeaturePayload.class) {
            return StateMachines.ALL.stream()
                    .flatMap(machine -> machine.entryKinds().numbers().entrySet().stream()
                            .sorted(Map.Entry.comparingByValue())
                            .map(Map.Entry::getKey));
        }
        return type.isSealed() ? Stream.of(type.getPermittedSubclasses()).flatMap(Samples::kindsOf) : Stream.of(type);
    }

    Layout numbered(int number, Class<?> record) {
        return new Sequence(List.of(new Plain(new ByteWriter().int8(number)), of(record, false)));
    }

    Layout of(Type type, boolean zero) {
        int n = zero ? 0 : next++;
        var out = new ByteWriter();
        if (type instanceof ParameterizedType generic) {
            return collection(generic.getActualTypeArguments(), zero);
        }
        Class<?> raw = type == Topic.class ? TopicRow.class : (Class<?>) type;
        if (raw.isRecord() && raw != BatchBytes.class) {
            recordsMet.add(raw);
            List<RecordComponent> components = List.of(raw.getRecordComponents());
            return new Struct(
                    components.stream().map(component -> field(component, zero)).toList(),
                    components.stream().map(component -> field(component, true)).toList());
        } else if (FAMILIES.get(raw) instanceof Kinds<?> kinds) {
            Class<?> first = kindsOf(raw)
                    .filter(kind -> Objects.equals(kinds.numbers().get(kind), 0))
                    .findFirst()
                    .orElseThrow();
            return new Sequence(List.of(new Plain(out.int8(0)), of(first, zero)));
        } else if (raw.isEnum()) {
            return new Plain(out.int8(n % raw.getEnumConstants().length));
        }
        return new Plain(
                switch (raw.getSimpleName()) {
                    case "boolean" -> out.bool(n % 2 == 1);
                    case "int", "Integer" -> out.int32(n);
                    case "long", "Long" -> out.int64(n);
                    case "String" -> out.string(zero ? "" : "s" + n);
                    // Short however many kinds there are, or random damage would seldom hit anything but filler.
                    case "byte[]", "BatchBytes" -> out.bytes(new byte[zero ? 0 : BatchBytes.HEADER_BYTES + n % 64]);
                    default -> throw new AssertionError("no sample for " + type);
                });
    }

    private Layout field(RecordComponent component, boolean zero) {
        // A tenant that has a login insists on it.
        return !zero && component.getName().equals("hasHadLogin")
                ? new Plain(new ByteWriter().bool(true))
                : of(component.getGenericType(), zero);
    }

    private Layout collection(Type[] arguments, boolean zero) {
        boolean isMap = arguments.length == 2;
        int count = zero ? 0 : isMap ? 1 : listItems;
        List<Layout> parts = new ArrayList<>(List.of(new Plain(new ByteWriter().int32(count))));
        for (int i = 0; i < count; i++) {
            parts.add(
                    isMap
                            ? new Struct(
                                    Stream.of(arguments)
                                            .map(part -> of(part, false))
                                            .toList(),
                                    Stream.of(arguments)
                                            .map(part -> of(part, true))
                                            .toList())
                            : of(arguments[0], false));
        }
        return new Sequence(parts);
    }
}
