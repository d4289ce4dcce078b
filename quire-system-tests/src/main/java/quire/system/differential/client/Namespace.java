package quire.system.differential.client;

/** Keeps sequences apart, by giving each the topics and groups of a tenant of its own. */
public record Namespace(String tenant) {
    public String qualify(String name) {
        return name.isEmpty() || name.startsWith("__") ? name : tenant + "." + name;
    }

    String shorten(String text) {
        return text.replace(tenant + ".", "");
    }

    boolean contains(String name) {
        return name.startsWith(tenant + ".");
    }
}
