# A debt outlasts a short timeout, and reorders Java
<!-- index: Producers | open: requests lie unread until the client gives them up -->

**Found by** an independent test of the fixes to quotas.

**How it showed.** With no fault, `bytes-in=30000` and a timeout of 3 s, four of four Java producers without idempotence had acknowledged messages stored out of order. None was lost or repeated. With the default timeout, none was reordered.

In the same test, producers with `acks=0` that closed during a debt had 5,859 of 9,000 messages stored, against all without a quota.

**Cause,** by inference. Requests lie unread until the debt is paid. Java gives them up meanwhile, and queues their batches again in reverse.

**No fix has been tried,** and there is no test yet.
