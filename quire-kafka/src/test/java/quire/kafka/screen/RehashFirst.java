package quire.kafka.screen;

import org.junit.jupiter.api.extension.Extension;

/** Does what a node does as it starts, before any test in this process can have used a member's bytes. */
public final class RehashFirst implements Extension {
    public RehashFirst() {
        MemberTables.rehash();
    }
}
