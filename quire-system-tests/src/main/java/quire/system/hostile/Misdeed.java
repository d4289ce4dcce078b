package quire.system.hostile;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;

/**
 * One way to abuse one version of one API.
 *
 * @param field the path to the field that is abused, such as {@code .topics.partitions}; empty for the whole request
 */
public record Misdeed(ApiKeys key, short version, Kind kind, String field) {
    public enum Kind {
        LONG_LIST,
        REPEATED_ITEM,
        /** Different keys with one hash. */
        COLLIDING_ITEMS,
        MANY_TAGS,
        /** A string or bytes at the limit, or records that inflate to it. */
        LONGEST_VALUE,
        HALF_SENT,
        REPLIES_UNREAD;

        /** Whether the connection is then kept open, so as to hold on to what it has taken. */
        public boolean lingers() {
            return this == HALF_SENT || this == REPLIES_UNREAD;
        }
    }

    /** Goes by the protocol's schemas, so it covers whatever a node advertises. */
    public static List<Misdeed> against(Iterable<ApiVersion> advertised) {
        List<Misdeed> all = new ArrayList<>();
        for (ApiVersion api : advertised) {
            ApiKeys key = ApiKeys.forId(api.apiKey());
            for (short version = (short) Math.max(api.minVersion(), key.oldestVersion());
                    version <= api.maxVersion();
                    version++) {
                var whole = new Misdeed(key, version, Kind.HALF_SENT, "");
                all.add(whole);
                all.add(whole.as(Kind.REPLIES_UNREAD, ""));
                whole.addFor(key.messageType.requestSchemas()[version], "", all);
            }
        }
        return all;
    }

    private void addFor(Type type, String path, List<Misdeed> all) {
        if (type instanceof Schema schema) {
            for (BoundField each : schema.fields()) {
                addFor(each.def.type, path + "." + each.def.name, all);
            }
        } else if (type instanceof TaggedFields) {
            all.add(as(Kind.MANY_TAGS, path));
        } else if (type.isArray()) {
            all.add(as(Kind.LONG_LIST, path));
            all.add(as(Kind.REPEATED_ITEM, path));
            all.add(as(Kind.COLLIDING_ITEMS, path));
            addFor(type.arrayElementType().orElseThrow(), path, all);
        } else if (type.toString().matches(".*(STRING|BYTES|RECORDS)")) {
            all.add(as(Kind.LONGEST_VALUE, path));
        }
    }

    private Misdeed as(Kind other, String path) {
        return new Misdeed(key, version, other, path);
    }
}
