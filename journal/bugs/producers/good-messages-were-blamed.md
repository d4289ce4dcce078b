# Good messages were blamed for a bad one in their batch
<!-- index: Producers | replies named no records, and the comparison with Kafka stopped at any error -->

**Found** by running other people's client tests. Of a batch with one keyless message for a compacted topic, Java reported all as invalid, and librdkafka 100 where 10 were.
An application that drops invalid messages would drop good ones.

**Cause.** The topic's rules see only a summary of a batch, so nothing set `record_errors` (KIP-467). `bin/differential` missed that, because it read nothing beside an error code.

**Fix.** A batch that is refused for a key or a timestamp is read again beside the event loop, at its tenant's cost, and the reply names the messages. A sound batch costs nothing more.
Naming them in the first pass would need the topic's settings, which may not be known until after a sync.

A request names 16,384 at most, since a small compressed batch can hold millions. Those beyond count as good, so they are sent again and named then. No good one is ever named.

**What the comparison found,** once it read every field beside an error, in about 6,000 requests:

| Field | Kafka | Quire before | Now |
|---|---|---|---|
| `log_start_offset` beside an invalid record, timestamp, sequence or epoch | The start | -1 | -1, as a listed difference |
| DescribeCluster's id and controller, beside a wrong type of endpoint | None | Given | None |

**Two wrong turns.** The start was at first given as on Kafka. An independent test then had a paused and replaced leader give one from before a confirmed deletion, since a refusal confirms no leadership.
Clients use it only beside `UNKNOWN_PRODUCER_ID`, which Quire doesn't send.

The first run also showed differing error codes for fenced batches. The test's client took any `base_offset` for an acceptance, and now saw -1 beside errors.

Tests: `TopicRulesTest.onlyTheMessageThatBreaksARule…`, `.aReplyBlamesABoundedNumber…` and `DifferentialTest`.
