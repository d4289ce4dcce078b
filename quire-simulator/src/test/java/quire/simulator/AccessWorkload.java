package quire.simulator;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import quire.model.metadata.Acl;
import quire.model.metadata.AdminCommand;
import quire.model.metadata.JournalRow;
import quire.model.metadata.Login;
import quire.model.metadata.Tenant;
import quire.model.metadata.TenantAcls;
import quire.model.metadata.TenantCommand;
import quire.model.metadata.Tenants;

/**
 * A tenant's owner adds and removes ACLs and logins through any node. In the end every node must have each that was confirmed
 * and never asked to go, and none whose removal was confirmed. A name is added only once.
 */
final class AccessWorkload implements Workload {
    private static final Login OWNER = new Login("guarded", "owner");
    private static final String VERIFIER = "verifier";
    private static final String ACL = "acl";

    private final SimulatedCluster cluster;
    private final World world;
    private final RandomStream random;
    private final Set<String> kept = new LinkedHashSet<>();
    private final Set<String> removed = new LinkedHashSet<>();
    private boolean isCreated;
    private int names;
    private int run;

    AccessWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.random = world.stream("access");
    }

    @Override
    public void start() {
        keepChanging(++run);
    }

    @Override
    public void stop() {
        run++;
    }

    private void keepChanging(int thisRun) {
        if (thisRun != run) {
            return;
        }
        world.after((long) (2 * World.SECOND * random.nextExponential()), () -> keepChanging(thisRun));
        if (!isCreated) {
            ask(
                    new TenantCommand.Create(new Tenant(OWNER.name(), List.of(OWNER), Map.of()), 400),
                    _ -> isCreated = true);
        } else if (!kept.isEmpty() && random.chance(0.4)) {
            String name = random.oneOf(List.copyOf(kept));
            kept.remove(name);
            ask(change(name, false), asked -> {
                removed.add(name);
                checkLeadersLack(name, asked);
            });
        } else {
            String name = (random.chance(0.7) ? ACL : OWNER.name() + ".") + names++;
            ask(change(name, true), _ -> kept.add(name));
        }
    }

    private static AdminCommand change(String name, boolean adds) {
        if (!name.startsWith(ACL)) {
            return new TenantCommand.SetVerifier(OWNER, name, adds ? "" : VERIFIER, adds ? VERIFIER : "");
        }
        List<Acl> acl = List.of(new Acl(2, name, false, Acl.ANY, Acl.ANY, 3, true));
        return new TenantCommand.ChangeAcls(OWNER, adds ? acl : List.of(), adds ? List.of() : acl);
    }

    private void ask(AdminCommand command, Consumer<SimulatedNode> onConfirmed) {
        SimulatedNode node = random.oneOf(cluster.nodes());
        if (node.isRunning()) {
            world.note(() -> "OWNER " + command);
            var _ = node.broker().administer(List.of(command), 1000).thenAccept(results -> {
                if (results.getFirst().isOk()) {
                    onConfirmed.accept(node);
                }
            });
        }
    }

    private void checkLeadersLack(String name, SimulatedNode asked) {
        for (JournalRow row : asked.broker().cluster().topology().journals()) {
            if (row.hasLeader()
                    && cluster.node(row.leader()).process() instanceof NodeProcess leader
                    && leader.broker.led(row.id()) != null
                    && namesIn(leader.broker.cluster().catalog().tenants()).contains(name)) {
                throw world.violation("the removal of %s was confirmed, but %s still has it", name, leader.node);
            }
        }
    }

    @Override
    public void audit() {
        for (SimulatedNode node : cluster.nodes()) {
            if (node.isRunning() && !node.isRetired()) {
                Set<String> present = namesIn(node.broker().cluster().catalog().tenants());
                if (!present.containsAll(kept) || removed.stream().anyMatch(present::contains)) {
                    throw world.violation(
                            "%s has the ACLs and logins %s, but %s were confirmed and %s removed",
                            node, present, kept, removed);
                }
            }
        }
    }

    private static Set<String> namesIn(Tenants tenants) {
        return Stream.concat(
                        Stream.ofNullable(tenants.aclRow(OWNER.name()))
                                .map(TenantAcls::acls)
                                .flatMap(List::stream)
                                .map(Acl::name),
                        Stream.ofNullable(tenants.named(OWNER.name()))
                                .map(Tenant::logins)
                                .flatMap(List::stream)
                                .map(Login::name))
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }
}
