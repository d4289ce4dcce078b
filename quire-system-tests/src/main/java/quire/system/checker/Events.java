package quire.system.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quire.system.history.Event;

/** Part of a history, sorted by kind. */
final class Events {
    private final Map<Class<?>, List<Event>> byKind = new HashMap<>();

    void add(Event event) {
        byKind.computeIfAbsent(event.getClass(), _ -> new ArrayList<>()).add(event);
    }

    /** In the order in which they were recorded. */
    <E extends Event> List<E> of(Class<E> kind) {
        return byKind.getOrDefault(kind, List.of()).stream().map(kind::cast).toList();
    }
}
