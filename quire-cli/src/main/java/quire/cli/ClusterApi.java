package quire.cli;

import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import quire.http.ApiClient;
import quire.http.ClusterReport;
import quire.http.StopCheck;
import quire.model.Address;
import quire.model.NodeInfo;

/** The HTTP API of a cluster, through whichever of the bootstrap nodes is best placed to answer. */
final class ClusterApi {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    @Mixin
    Bootstrap bootstrap;

    interface Call<T> {
        T on(ApiClient node) throws IOException;
    }

    ClusterApi() {
        this(new Bootstrap());
    }

    ClusterApi(Bootstrap bootstrap) {
        this.bootstrap = bootstrap;
    }

    ClusterReport cluster() {
        return call(ApiClient::cluster);
    }

    ClusterReport.Node node(int id) {
        return cluster().node(id).orElseThrow(() -> noSuchNode(id));
    }

    static CommandFailure noSuchNode(int id) {
        return new CommandFailure("there is no node " + id + "; see `quire status`");
    }

    StopCheck safeToStop(int id) {
        return call(node -> node.safeToStop(id));
    }

    void setDuty(int id, NodeInfo.Duty duty) {
        call(node -> {
            node.setDuty(id, duty);
            return id;
        });
    }

    void acceptJournalLoss(int journal) {
        call(node -> {
            node.acceptJournalLoss(journal);
            return journal;
        });
    }

    ApiClient of(Address node) {
        return new ApiClient(node, TIMEOUT, bootstrap.access());
    }

    <T> T call(Call<T> call) {
        Address node = bestPlaced();
        try {
            return call.on(of(node));
        } catch (IOException e) {
            throw new CommandFailure(CommandFailure.UNREACHABLE, "lost touch with " + node + ": " + e.getMessage());
        }
    }

    /** One that is ready, since a node that is starting or cut off knows little; or else one that answers. */
    private Address bestPlaced() {
        Address answering = null;
        for (Address node : bootstrap.addresses()) {
            try {
                if (new ApiClient(node, PROBE_TIMEOUT, bootstrap.access())
                        .notReady()
                        .isEmpty()) {
                    return node;
                }
                answering = answering == null ? node : answering;
            } catch (IOException _) {
                // The next may answer.
            }
        }
        if (answering == null) {
            throw bootstrap.unreachable();
        }
        return answering;
    }
}
