# An abandoned PurgeQueue took later messages, and an abandoned seek skipped them
<!-- index: Consumer groups and queues | SQS and the console lacked the guard against late requests -->

Found by an independent test that tried Kafka's old bugs through SQS and the console.

**How it showed.** A client's path to a node was cut with a PurgeQueue or DeleteQueue on its way. It gave up, did the same through another node, and sent 20 messages. The cut healed, the first request arrived, and they were gone.
A console's "reset to the end" that lay in a paused node's socket was carried out when the node woke, and the group skipped what had come since.

**Cause.** After a cut, a request arrives a moment before its client's hang-up. Kafka's connections [wait for that](../reads/an-abandoned-request-takes-effect-late.md), and SQS's didn't.
The console does its work through Kafka clients of its own, which are still connected whatever has become of the user.

**Fix.** An SQS action that changes a queue or a visibility timeout waits 200 ms if it ends a silence. On both ports a silence counts from when the connection was accepted, since the end of a handshake can be held up with the request.
No POST begins once its caller has gone. A seek looks again before it commits, and while that is being retried.

**Tests.** `SqsAdmissionTest.aPurgeOrDeletion…`, `AbandonedSeekTest`.

**Cost.** Those actions take 200 ms longer on a connection that was idle for a second.

**What remains.** A cut that begins within TCP's own handshake holds a request up unseen. A node that stands still just after a seek's last look still commits it, but with the offsets that it found before.
