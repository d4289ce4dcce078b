package quire.kafka.screen;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.protocol.Message;

/**
 * Which of a message's lists end up in a hash table, its own or its reply's. The schemas don't say, but the generated
 * classes do. A list is known by how deep it lies and by whether its key is an index, since a reply's names differ.
 */
final class KeyedLists {
    private record Place(int depth, boolean isByIndex) {}

    private final Set<Place> places = new HashSet<>();

    KeyedLists(Class<?>... messages) {
        for (Class<?> message : messages) {
            find(message, 0);
        }
    }

    boolean contains(int depth, Shape list) {
        return list.key.length > 0 && places.contains(new Place(depth, list.key[0] == Shape.INT32));
    }

    private void find(Class<?> struct, int depth) {
        for (Field field : struct.getDeclaredFields()) {
            if (Generated.finderOf(field.getType()) instanceof Method finder) {
                places.add(new Place(depth, finder.getParameterTypes()[0] == int.class));
            }
            Class<?> element = Generated.elementOf(field.getGenericType());
            if (Message.class.isAssignableFrom(element)) {
                find(element, depth + 1);
            }
        }
    }
}
