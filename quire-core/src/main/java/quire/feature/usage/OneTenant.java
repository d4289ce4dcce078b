package quire.feature.usage;

import java.util.function.Predicate;

/** Chooses one name's bills. A ledger finds them without a search, which matters since tenants can ask for their own. */
public record OneTenant(String name) implements Predicate<String> {
    @Override
    public boolean test(String tenant) {
        return name.equals(tenant);
    }
}
