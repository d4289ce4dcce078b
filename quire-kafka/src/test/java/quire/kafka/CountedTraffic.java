package quire.kafka;

import java.util.ArrayList;
import java.util.List;
import quire.broker.Broker;
import quire.feature.usage.Charge;
import quire.feature.usage.Traffic;

/** Takes a server's counts, as the engine would. */
final class CountedTraffic {
    private final KafkaServer server;
    private final Broker broker;
    private final List<Charge> taken = new ArrayList<>();

    CountedTraffic(KafkaServer server, Broker broker) {
        this.server = server;
        this.broker = broker;
    }

    /** All so far. */
    Traffic of(String billName) {
        taken.addAll(server.accounts().takeCounts());
        return taken.stream()
                .filter(charge -> charge.payer()
                        .billName(broker.cluster().catalog().tenants())
                        .equals(billName))
                .map(Charge::traffic)
                .reduce(Traffic.NONE, Traffic::plus);
    }
}
