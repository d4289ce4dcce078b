package quire.sqs;

import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One of SQS's actions. */
record Action(Kind kind, Preparation preparation) {

    enum Kind {
        /** It waits for its tenant's quota on bytes in, and pays that. */
        SENDS,
        /** It goes into the audit log. */
        ADMINISTERS,
        OTHER
    }

    interface Preparation {
        /**
         * Takes the parameters that it honours, and does the work that grows with their size. That may be beside the loop.
         *
         * @throws SqsException if they are wrong
         */
        Step prepare(SqsCall call, Parameters parameters);
    }

    interface Step {
        /** On the loop. The result is for {@link WireForm#write}, and may come on any thread. */
        CompletableFuture<Map<String, Object>> start();
    }
}
