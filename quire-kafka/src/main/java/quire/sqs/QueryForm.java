package quire.sqs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of older SDKs and of scripts: a form, answered in XML. It numbers the items of lists and maps, as in
 * {@code Attribute.1.Name=DelaySeconds&Attribute.1.Value=5}, and may name its queue by the URL's path.
 */
record QueryForm() implements WireForm {
    private static final String NAMESPACE = "http://queue.amazonaws.com/doc/2012-11-05/";
    private static final int MAX_NAME_PARTS = 8;

    /** By the name of an item, that of its list in JSON. */
    private static final Map<String, String> LISTS = Map.of(
            "AttributeName", "AttributeNames",
            "MessageAttributeName", "MessageAttributeNames",
            "MessageSystemAttributeName", "MessageSystemAttributeNames",
            "SendMessageBatchRequestEntry", "Entries",
            "DeleteMessageBatchRequestEntry", "Entries",
            "ChangeMessageVisibilityBatchRequestEntry", "Entries");

    private static final Map<String, String> MAPS = Map.of(
            "Attribute", "Attributes",
            "MessageAttribute", "MessageAttributes",
            "MessageSystemAttribute", "MessageSystemAttributes");

    /** By the name of a result's list or map in JSON, that of each item in XML. */
    private static final Map<String, String> ITEMS = Map.of(
            "Messages", "Message",
            "QueueUrls", "QueueUrl",
            "queueUrls", "QueueUrl",
            "Failed", "BatchResultErrorEntry",
            "Attributes", "Attribute",
            "MessageAttributes", "MessageAttribute");

    /** The others have a result's element even if it is empty. */
    private static final Set<String> WITHOUT_RESULT =
            Set.of("DeleteQueue", "PurgeQueue", "SetQueueAttributes", "DeleteMessage", "ChangeMessageVisibility");

    @Override
    public String contentType() {
        return "text/xml";
    }

    @Override
    public Parsed parse(RequestHead head, byte[] body) {
        Branch root = new Branch();
        for (byte[] form : List.of(head.query().getBytes(ISO_8859_1), body)) {
            UrlEncoding.fieldsOf(form).forEach(field -> root.put(field.getKey(), field.getValue()));
        }
        Map<String, Object> values = root.toObject();
        values.remove("Version");
        if (!(values.remove("Action") instanceof String action)) {
            throw SqsError.MISSING_ACTION.because("The request has neither an Action nor an X-Amz-Target.");
        }
        if (head.path().length() > 1
                && !action.equals("CreateQueue")
                && !action.equals("GetQueueUrl")
                && !action.equals("ListQueues")) {
            values.putIfAbsent("QueueUrl", head.path());
        }
        return new Parsed(action, new Parameters(values));
    }

    /** The fields whose names begin alike. Shorter names come first, which puts numbers in order. */
    private static final class Branch {
        private static final Comparator<String> ORDER =
                Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

        private final SortedMap<String, Branch> children = new TreeMap<>(ORDER);
        private @Nullable String text;

        void put(String name, String value) {
            Branch branch = this;
            for (String part : name.split("\\.", MAX_NAME_PARTS)) {
                branch = branch.children.computeIfAbsent(part, _ -> new Branch());
            }
            if (branch.text != null) {
                throw SqsError.MALFORMED_QUERY_STRING.because(
                        "The parameter " + SqsException.quote(name) + " is repeated.");
            }
            branch.text = value;
        }

        Object toValue() {
            if (text != null && !children.isEmpty()) {
                throw SqsError.MALFORMED_QUERY_STRING.because("A parameter has both a value and parts.");
            }
            return text != null ? text : toObject();
        }

        Map<String, Object> toObject() {
            Map<String, Object> object = new HashMap<>();
            children.forEach((name, child) -> {
                if (LISTS.get(name) instanceof String plural) {
                    object.put(
                            plural, child.items().stream().map(Branch::toValue).toList());
                } else if (MAPS.get(name) instanceof String plural) {
                    object.put(plural, child.toMap(name));
                } else {
                    object.put(name, child.toValue());
                }
            });
            return object;
        }

        /** A lone item needs no number, and SDKs write an empty list as a name with no value. */
        private Collection<Branch> items() {
            if (children.isEmpty() && "".equals(text)) {
                return List.of();
            }
            return children.isEmpty() || children.containsKey("Name") || children.containsKey("Id")
                    ? List.of(this)
                    : children.values();
        }

        private Map<String, Object> toMap(String itemName) {
            Map<String, Object> map = new HashMap<>();
            for (Branch item : items()) {
                if (item.children.size() != 2
                        || !(item.children.get("Name") instanceof Branch name && name.text instanceof String key)
                        || !(item.children.get("Value") instanceof Branch value)
                        || map.put(key, value.toValue()) != null) {
                    throw SqsError.MALFORMED_QUERY_STRING.because(
                            "Each " + itemName + " needs a Name of its own, and a Value.");
                }
            }
            return map;
        }
    }

    @Override
    public byte[] write(String action, Map<String, Object> result, String requestId) {
        Map<String, Object> response = new LinkedHashMap<>();
        if (!WITHOUT_RESULT.contains(action)) {
            response.put(action + "Result", result);
        }
        response.put("ResponseMetadata", Map.of("RequestId", requestId));
        return document(action + "Response", action, response);
    }

    @Override
    public byte[] write(SqsException refusal, String requestId) {
        Map<String, Object> error = new LinkedHashMap<>();
        error.put("Type", refusal.error.culprit());
        error.put("Code", refusal.error.xmlName);
        error.put("Message", refusal.reason);
        return document("ErrorResponse", "", new TreeMap<>(Map.of("Error", error, "RequestId", requestId)));
    }

    private static byte[] document(String root, String action, Map<String, Object> content) {
        var xml = new ByteArrayBuilder();
        writeMarkup("<?xml version=\"1.0\"?><" + root + " xmlns=\"" + NAMESPACE + "\">", xml);
        writeContent(content, action, xml);
        writeMarkup("</" + root + ">", xml);
        return xml.toByteArray();
    }

    private static void writeMarkup(String markup, ByteArrayBuilder xml) {
        xml.write(markup.getBytes(UTF_8));
    }

    private static void writeContent(Object value, String action, ByteArrayBuilder xml) {
        if (value instanceof Map<?, ?> fields) {
            fields.forEach((name, field) -> writeField(name.toString(), field, action, xml));
        } else {
            writeText(value.toString(), xml);
        }
    }

    private static void writeField(String name, Object value, String action, ByteArrayBuilder xml) {
        String item = name.equals("Successful") ? action + "ResultEntry" : ITEMS.get(name);
        if (item == null) {
            writeElement(name, value, action, xml);
        } else if (value instanceof Map<?, ?> map) {
            map.forEach(
                    (key, each) -> writeElement(item, new TreeMap<>(Map.of("Name", key, "Value", each)), action, xml));
        } else {
            ((List<?>) value).forEach(each -> writeElement(item, each, action, xml));
        }
    }

    private static void writeElement(String name, Object value, String action, ByteArrayBuilder xml) {
        writeMarkup("<" + name + ">", xml);
        writeContent(value, action, xml);
        writeMarkup("</" + name + ">", xml);
    }

    /** The JDK's writer leaves a carriage return as it is, which a parser then drops, and the body's checksum would fail. */
    private static void writeText(String text, ByteArrayBuilder xml) {
        for (byte each : text.getBytes(UTF_8)) {
            switch (each) {
                case '&' -> writeMarkup("&amp;", xml);
                case '<' -> writeMarkup("&lt;", xml);
                case '>' -> writeMarkup("&gt;", xml);
                case '\r' -> writeMarkup("&#xD;", xml);
                default -> xml.append(each);
            }
        }
    }
}
