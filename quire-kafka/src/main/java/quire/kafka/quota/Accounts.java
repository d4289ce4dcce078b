package quire.kafka.quota;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import quire.broker.Broker;
import quire.broker.LedJournal;
import quire.model.Quota;
import quire.model.Tenants;
import quire.model.Topic;

/** The accounts of the tenants that have used this node. Any thread may call it. */
public final class Accounts {
    private final Broker broker;
    private final Tenants tenants;
    private final Map<String, Account> byTenant = new ConcurrentHashMap<>();

    public Accounts(Broker broker) {
        this.broker = broker;
        this.tenants = broker.cluster().catalog().tenants();
    }

    boolean areKept() {
        return tenants.version() != 0;
    }

    long limit(String tenant, Quota quota) {
        return tenants.limit(tenant, quota);
    }

    Account of(String tenant) {
        Account account = byTenant.get(tenant);
        return account != null
                ? account
                : byTenant.computeIfAbsent(tenant, _ -> new Account(tenant, tenants, () -> storedBytes(tenant)));
    }

    /** Of every tenant that has used this node or has data here. It visits every partition, so is not for a loop. */
    public List<Usage> usage() {
        Set<String> names = new TreeSet<>(byTenant.keySet());
        broker.cluster().catalog().topics().forEach(topic -> names.add(topic.tenant()));
        names.remove(Topic.GROUPS);
        return names.stream()
                .map(this::usage)
                .filter(usage -> usage.storedBytes() > 0 || byTenant.containsKey(usage.tenant()))
                .toList();
    }

    public Usage usage(String tenant) {
        Account account = byTenant.get(tenant);
        return account == null
                ? new Usage(tenant, 0, 0, 0, 0, storedBytes(tenant))
                : account.usage(storedBytes(tenant));
    }

    private long storedBytes(String tenant) {
        long bytes = 0;
        for (Topic topic : broker.cluster().catalog().topicsOf(tenant)) {
            for (int index = 0; index < topic.partitionCount(); index++) {
                LedJournal journal = broker.led(topic.journalOf(index));
                bytes += journal == null ? 0 : journal.retainedBytes(topic.partitionId(index));
            }
        }
        return bytes;
    }
}
