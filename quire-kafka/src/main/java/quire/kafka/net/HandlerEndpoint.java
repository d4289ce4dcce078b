package quire.kafka.net;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiMessage;
import quire.kafka.RequestContext;
import quire.kafka.spec.ApiSpec;
import quire.kafka.spec.Cost;
import quire.kafka.spec.OnDisconnect;
import quire.model.UnexpectedFailure;
import quire.model.WatchedFuture;

/** Runs a handler: on the loop if the request is small, and otherwise in the background. */
public record HandlerEndpoint(ApiSpec spec, ApiSpec.Handler<ApiMessage> handler) implements Endpoint {
    @Override
    public void serve(InFlightRequest inFlight, ByteBuffer body) {
        inFlight.handle(body, spec.cost().reply() == Cost.Reply.REPORT, kept -> {
            ApiMessage request = inFlight.parse(spec.key().messageType.newRequest(), kept);
            try {
                RequestContext context = inFlight.context();
                return spec.onDisconnect() == OnDisconnect.CANCEL
                        ? context.onceSettled(() -> handler.apply(context, request))
                        : handler.apply(context, request);
            } catch (RuntimeException e) {
                UnexpectedFailure.reportIfBug(e);
                return WatchedFuture.failedFuture(e);
            }
        });
    }
}
