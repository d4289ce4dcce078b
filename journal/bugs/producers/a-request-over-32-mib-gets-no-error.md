# A Produce request over 32 MiB got no error
<!-- index: Producers | the connection was closed, so its producer retried until it timed out; a node now takes 100 MiB, one such request at a time -->

**Found by** an independent test with stock clients.

**How it showed.** librdkafka, with its own limit raised, retried one message of 40 MB for five minutes, and the nine small ones behind it timed out too.
A default kafkajs `send` of 360 valid messages of 100 KB failed with `ECONNRESET`. Kafka refuses only the large message, and stores all 360.

**Cause.** `RequestReader.frontRoute` closed the connection once a frame's length was over 32 MiB. Clients take a close for a passing fault.
Kafka closes too, but by default only above 100 MiB.

**Fix.** The limit is Kafka's, or an eighth of the heap if that is less. Each event loop may hold two requests beyond its memory, so raising the limit alone would have let
eight of 100 MiB in. `HugeRequests` lets a node hold one request over 32 MiB at a time, in the order of asking. A tenant that holds the turn while another waits must send half a MiB a second.
At first it had 3 s to finish. An independent test of the fix then had two tenants on a link of 30 Mbit/s cut each other off until both timed out.

**Considered.** Cutting a frame into one request for each partition as it arrives needs no memory, and no limit. But the answers must be kept and merged, which takes memory that nobody is charged for,
and a frame that turns out to be malformed has been stored in part.

**Cost.** The frame is copied on its event loop, so the longest such pause is three times as long, and at the same quota a third as frequent. It was not measured.

**Tests.** `ProduceTest.aMessageOfFortyMebibytes…`, `HugeRequestsTest`.
