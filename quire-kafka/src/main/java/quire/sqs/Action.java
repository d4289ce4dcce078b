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
        /** It ends a job whose time is running, so it goes ahead of a debt. So does the next. */
        DELETES,
        /** It replaces a message's visibility timeout. */
        HIDES,
        OTHER;

        /** Whether it could undo a later request, if it took effect after its client had given up on it. */
        boolean isHarmfulIfLate() {
            return this == ADMINISTERS || this == HIDES;
        }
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
