package quire.kafka.net;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Some replies keep their topics in a table by name, where all that a client gave by id would collide, and numbered names
 * crowd each other. They are put there under random names, which are taken back once the table is complete.
 */
public final class NamelessTopics {
    private final List<Runnable> restorers = new ArrayList<>(0);

    static boolean isMissing(@Nullable String name) {
        return name == null || name.isEmpty();
    }

    public void name(@Nullable String name, Consumer<@Nullable String> setName) {
        setName.accept(Long.toString(ThreadLocalRandom.current().nextLong()));
        restorers.add(() -> setName.accept(name));
    }

    public void restore() {
        restorers.forEach(Runnable::run);
    }
}
