package quire.broker.engine;

import quire.broker.journal.HostedJournals;
import quire.broker.link.ControllerContact;
import quire.broker.metadata.AdminCalls;
import quire.broker.metadata.MetadataFeed;
import quire.broker.metadata.RegistrationNotices;
import quire.model.Network;
import quire.model.metadata.ClusterState;
import quire.protocol.ControlMessage;
import quire.spi.EngineConfig;
import quire.spi.Inbox;
import quire.spi.NodeService;

/** Passes what the controllers say to this node on to the parts that it concerns. */
final class ControllerMessageHandler implements NodeService {
    private final EngineConfig config;
    private final ClusterState cluster;
    private final ControllerContact contact;
    private final Network network;
    private final MetadataFeed feed;
    private final AdminCalls admin;
    private final HeartbeatResponder heartbeat;
    private final RegistrationNotices notices;
    private final HostedJournals journals;

    ControllerMessageHandler(
            EngineConfig config,
            ClusterState cluster,
            ControllerContact contact,
            Network network,
            MetadataFeed feed,
            AdminCalls admin,
            HeartbeatResponder heartbeat,
            RegistrationNotices notices,
            HostedJournals journals) {
        this.config = config;
        this.cluster = cluster;
        this.contact = contact;
        this.network = network;
        this.feed = feed;
        this.admin = admin;
        this.heartbeat = heartbeat;
        this.notices = notices;
        this.journals = journals;
    }

    @Override
    public void subscribe(Inbox inbox) {
        inbox.on(ControlMessage.Ping.class, (from, ping) -> onPing(from.node(), ping));
        inbox.on(ControlMessage.Roll.class, (from, _) -> network.send(from.node(), new ControlMessage.Present()));
        inbox.on(ControlMessage.Recall.class, (from, recall) -> feed.onRecall(from.node(), recall.digests()));
        inbox.on(ControlMessage.Offer.class, (from, offer) -> feed.onOffer(from.node(), offer));
        inbox.on(ControlMessage.Rejection.class, (_, rejection) -> notices.onRejection(rejection));
        inbox.on(ControlMessage.IdClaimed.class, (_, claim) -> onIdClaimed(claim));
        inbox.on(ControlMessage.Outset.class, (_, outset) -> feed.onOutset(outset));
        inbox.on(ControlMessage.Commit.class, (from, commit) -> feed.onCommit(from.node(), commit.changeSet()));
        inbox.on(ControlMessage.Backlog.class, (_, backlog) -> feed.onBacklog(backlog));
    }

    private void onPing(int from, ControlMessage.Ping ping) {
        if (!feed.onPing(from, ping.clusterId(), ping.metadata())) {
            return;
        }
        if (contact.onPing(from, ping.term())) {
            admin.onNewController();
            journals.all().forEach(journal -> journal.roles().onNewController());
        }
        heartbeat.answer(from, feed.isLoading() || journals.hasMoreToHost());
    }

    /** A node that is leaving, or may itself have been replaced, doesn't stand in the other's way. */
    private void onIdClaimed(ControlMessage.IdClaimed claim) {
        if (feed.isRegistered()
                && contact.isFresh()
                && !heartbeat.isStopping()
                && !claim.address().equals(config.address())) {
            notices.onDuplicate(claim);
            // To all, since the first refusal ends the process, perhaps before the active controller has heard of it.
            var answer = new ControlMessage.IdInUse(claim.claimant(), claim.address());
            cluster.controllers().idsOr(config.voters()).forEach(voter -> network.send(voter, answer));
        }
    }
}
