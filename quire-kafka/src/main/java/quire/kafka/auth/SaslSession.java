package quire.kafka.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import quire.kafka.Caller;
import quire.kafka.net.ApiRoutes;
import quire.kafka.net.ClientSession;
import quire.kafka.net.Codec;
import quire.kafka.net.InFlightRequest;
import quire.kafka.quota.ConnectionAllowance;
import quire.kafka.quota.RecentRefusals;
import quire.model.WatchedFuture;
import quire.model.metadata.Login;
import quire.security.Audit;
import quire.security.Logins;
import quire.security.Scram;
import quire.security.admission.UnauthenticatedConnection;

/** One connection to a secure port. It gets one attempt to log in, and stays only while its login does. */
final class SaslSession implements ClientSession {
    /** A login takes five at most, with ApiVersions asked twice. */
    private static final int REQUESTS_TO_LOG_IN = 8;

    private static final String PLAIN = "PLAIN";
    private static final List<String> MECHANISMS = List.of(Scram.SHA_256.mechanism(), Scram.SHA_512.mechanism(), PLAIN);

    private final SaslGate saslGate;
    private final UnauthenticatedConnection stranger;
    private final InetAddress from;
    private final ConnectionAllowance allowance;
    private @Nullable SaslExchange conversation;
    private @Nullable Login login;
    private Caller caller = Caller.NOBODY;
    private int requestsAsStranger;
    private long tenantsVersionChecked = -1;

    private boolean bare;
    private boolean gone;
    private boolean wasSpared;

    /** What the next step of the login waits for. */
    private CompletableFuture<?> catchingUp = WatchedFuture.completedFuture(null);

    /** A message that may be judged once more, if a sync changes the login that it names. */
    private @Nullable String repeatable;

    SaslSession(
            SaslGate saslGate, UnauthenticatedConnection stranger, InetAddress from, ConnectionAllowance allowance) {
        this.saslGate = saslGate;
        this.stranger = stranger;
        this.from = from;
        this.allowance = allowance;
    }

    @Override
    public Caller caller() {
        return caller;
    }

    @Override
    public ApiRoutes routes() {
        return login == null ? saslGate.forStrangers : saslGate.forMembers;
    }

    @Override
    public ConnectionAllowance allowance() {
        return allowance;
    }

    @Override
    public boolean sendsBareSasl() {
        return bare && login == null;
    }

    @Override
    public boolean isRevoked() {
        if (caller.isUnrestricted()) {
            // An operator's login is in a file, of which the tenants' version says nothing.
            return caller.isRevoked();
        }
        long version = saslGate.tenants.version();
        if (login == null || version == tenantsVersionChecked) {
            return false;
        }
        boolean revoked = hasLostLogin();
        tenantsVersionChecked = revoked ? tenantsVersionChecked : version;
        return revoked;
    }

    @Override
    public void beforeRequest() {
        if (login == null && ++requestsAsStranger > REQUESTS_TO_LOG_IN) {
            throw new InvalidRequestException("too many requests before a login");
        }
    }

    @Override
    public boolean mustLeave(boolean hasAnsweredAll) {
        if (!hasLostLogin()) {
            return false;
        }
        // Its own request did this, and the answer waits for the leaders, or is on its way.
        boolean isOwedAnswer = caller.isChangingOwnLogin() && !(wasSpared && hasAnsweredAll);
        wasSpared = true;
        return !isOwedAnswer;
    }

    private boolean hasLostLogin() {
        return login != null && !(saslGate.logins.isCurrent(login) && caller.isCurrent());
    }

    @Override
    public void left() {
        gone = true;
        allowance.disconnect();
    }

    /** SaslHandshake. */
    void choose(InFlightRequest request, ByteBuffer body) {
        String mechanism = Codec.parse(new SaslHandshakeRequestData(), body, request.version())
                .mechanism();
        Errors error = Errors.NONE;
        if (conversation != null || login != null) {
            error = Errors.ILLEGAL_SASL_STATE;
        } else if (!MECHANISMS.contains(mechanism)) {
            error = Errors.UNSUPPORTED_SASL_MECHANISM;
        } else if (mechanism.equals(PLAIN)) {
            conversation = new SaslExchange.Plain(saslGate.logins, from);
        } else {
            conversation = new ScramExchange(
                    mechanism.equals(Scram.SHA_256.mechanism()) ? Scram.SHA_256 : Scram.SHA_512, saslGate.logins, from);
            // A challenge with an old or a made-up salt can't be taken back. All wait, or the time would show which
            // logins exist.
            catchingUp = saslGate.locator.sync();
        }

        bare = error == Errors.NONE && request.version() == 0;
        request.reply(new SaslHandshakeResponseData().setErrorCode(error.code()).setMechanisms(MECHANISMS));
        if (error != Errors.NONE) {
            request.holdOthersBack();
            request.dismissClient();
        }
    }

    /** SaslAuthenticate. */
    void prove(InFlightRequest request, ByteBuffer body) {
        byte[] token = sendsBareSasl()
                ? Utils.toArray(body)
                : Codec.parse(new SaslAuthenticateRequestData(), body, request.version())
                        .authBytes();
        String message = new String(token, UTF_8);
        SaslExchange current = conversation;
        request.holdOthersBack();
        if (current == null) {
            refuse(request, Errors.ILLEGAL_SASL_STATE, "A connection logs in once, after a SaslHandshake.");
            return;
        }
        repeatable = current instanceof SaslExchange.Plain ? message : null;
        judge(current, message, request);
    }

    private void judge(SaslExchange current, String message, InFlightRequest request) {
        request.giveUpIfFails(catchingUp
                .thenComposeAsync(_ -> stranger.work(() -> current.next(message)), request.loop())
                .exceptionally(_ -> SaslExchange.MALFORMED)
                .thenAcceptAsync(step -> take(step, request), request.loop()));
    }

    private void take(SaslExchange.Step step, InFlightRequest request) {
        switch (step) {
            case SaslExchange.Challenge(byte[] bytes) -> goOn(request, bytes);
            case SaslExchange.Accepted(Login accepted, byte[] bytes) when admit(accepted) -> goOn(request, bytes);
            case SaslExchange.Accepted(Login _, byte[] bytes) -> {
                // kafkajs gives up for good after a close in the middle of its login, but not after one that follows
                // it.
                answer(request, bytes);
                request.dismissClient();
            }
            case SaslExchange.Refused refused
            when refused.verdict() == Logins.Verdict.WRONG && !bare ->
                refuseIfCertain(request, refused, "Wrong login or password.");
            case SaslExchange.Refused refused
            when refused.verdict() == Logins.Verdict.SUSPENDED && !bare ->
                refuseIfCertain(request, refused, "An operator has suspended this tenant.");
            // These refusals pass, and a bare login has no way to carry an error.
            default -> hangUp(request);
        }
    }

    /** The catalog here may lack a login, a password or a resumption that has been confirmed. */
    private void refuseIfCertain(InFlightRequest request, SaslExchange.Refused refused, String message) {
        request.giveUpIfFails(saslGate.locator
                .sync()
                .thenAcceptAsync(
                        synced -> {
                            if (synced
                                    && (refused.claim() == null
                                            || saslGate.logins.stillHolds(refused.verdict(), refused.claim()))) {
                                if (refused.claim() instanceof Logins.Claim claim
                                        && claim.login() instanceof Login known) {
                                    tellTenant(known, Errors.SASL_AUTHENTICATION_FAILED.name(), message);
                                }
                                refuse(request, Errors.SASL_AUTHENTICATION_FAILED, message);
                            } else if (synced && conversation != null && repeatable instanceof String again) {
                                repeatable = null;
                                judge(conversation, again, request);
                            } else {
                                hangUp(request);
                            }
                        },
                        request.loop()));
    }

    /** Clients give up for good after an error, but try again after a close. */
    private static void hangUp(InFlightRequest request) {
        request.finishWithoutReply();
        request.dismissClient();
    }

    private boolean admit(Login accepted) {
        Caller known = saslGate.logins.callerFor(accepted, from);
        if (gone || known == null) {
            return false;
        }
        if (!known.isUnrestricted() && !allowance.tryConnect(accepted.tenant(), stranger.mostForOneTenant())) {
            Audit.refusal(
                    accepted.name(), from.getHostAddress(), "log in", "the tenant has all the connections that it may");
            tellTenant(accepted, "DISCONNECTED", "The tenant had all the connections to one node that it may.");
            return false;
        }
        stranger.recognise();
        conversation = null;
        repeatable = null;
        login = accepted;
        caller = known;
        return true;
    }

    private void tellTenant(Login refused, String error, String reason) {
        allowance
                .refusals()
                .add(
                        refused.tenant(),
                        saslGate.tenants.idOf(refused.tenant()).value(),
                        new RecentRefusals.Cause(refused.name(), ApiKeys.SASL_AUTHENTICATE.name, "", error, reason));
    }

    private void goOn(InFlightRequest request, byte[] bytes) {
        answer(request, bytes);
        request.letOthersStart();
    }

    private void answer(InFlightRequest request, byte[] bytes) {
        if (bare) {
            request.replyBare(bytes);
        } else {
            request.reply(
                    new SaslAuthenticateResponseData().setErrorMessage(null).setAuthBytes(bytes));
        }
    }

    private static void refuse(InFlightRequest request, Errors error, String message) {
        request.reply(
                new SaslAuthenticateResponseData().setErrorCode(error.code()).setErrorMessage(message));
        request.dismissClient();
    }
}
