package quire.sqs;

import quire.kafka.net.HttpSocket;
import quire.kafka.net.share.Share;
import quire.kafka.quota.Accounts;
import quire.kafka.quota.ConnectionAllowance;
import quire.security.admission.UnauthenticatedConnection;

/** What a connection uses of the tenant whose request it serves: its quotas, and its share of the loop. */
record Tenancy(String tenant, long tenantId, ConnectionAllowance allowance, Share share) {

    /** @throws SqsException if the tenant has all the connections that it may */
    static Tenancy begin(Authenticator.Identity identity, HttpSocket socket, Accounts accounts) {
        UnauthenticatedConnection stranger = UnauthenticatedConnection.on(socket.channel());
        var allowance = new ConnectionAllowance(accounts);
        if (!allowance.tryConnect(identity.tenant(), stranger.mostForOneTenant())) {
            throw SqsError.REQUEST_THROTTLED.because("The tenant has all the connections to one node that it may.");
        }
        stranger.recognise();
        return new Tenancy(
                identity.tenant(),
                identity.caller().tenantId(),
                allowance,
                socket.shares().join(identity.tenant()));
    }

    boolean isFor(Authenticator.Identity identity) {
        return tenant.equals(identity.tenant()) && tenantId == identity.caller().tenantId();
    }

    void end(HttpSocket socket) {
        allowance.disconnect();
        socket.shares().leave(tenant);
    }
}
