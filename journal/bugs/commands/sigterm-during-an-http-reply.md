# SIGTERM during an HTTP reply logged an error
<!-- index: Commands and deployment | a worker gave a listener to a loop that had stopped -->

Seen in a node's log, and then provoked: six rounds of SIGTERM under Kafka, console and bucket traffic, with calls to 34 routes, half of them dropped in mid-request. That logged 55 errors from two places, and none of another kind.

**Cause.** A route's thread added a listener to its connection after the port's loop had ended. Netty logs that as an error. Nothing was lost.

**Fix.** `HttpConnection` and `TenantAdmission` go to the loop first, which refuses quietly.

**The same elsewhere.** By reading: a stop closes the store under its running tasks, and one that then threw would have counted as an internal error. It no longer does.

**Tests.** `LateReplyTest` and `FatalErrorHandlerTest`.
