# Retention took a message before its dead letter was written
<!-- index: Consumer groups and queues | Retention stops at a dying message, whose letter may then exceed the quota -->

A review of the documents found it: a tenant at its `stored-bytes` wrote no letters, and retention then removed their messages. A missing dead-letter topic did the same.

**Cause.** Retention knew nothing of queues.

**Fix.** Just before a trim is appended, the leader shortens it to the first dying message. That alone would keep a full tenant full for good, since the letter waits for room and room waits for the letter.
So a letter that retention waits for may exceed the quota, while its tenant stores less than twice that.

Letting every letter pass was rejected: 200 groups could each copy a topic, and then each copy the copies. Reserving room for letters was too, since a tenant within its quota must not be refused.

**Cost.** While a letter can't be written at all, its partition keeps everything from that message on, whatever its retention or its tenant's cap. The quota still bounds that, and DeleteRecords still deletes.
The overdraft is a field from cluster version 2.

**Tests.** `DyingMessagesTest`.

**Found later,** by simulated schedule 10000021 at `c82f0188`. After an accepted loss, the first dying offset lay in a gap before the partition's first message. Retention saw room before it, searched an earlier piece
each second, and could never trim. It now compares the dying offset with the first message's. Only that schedule has shown it, and it no longer takes that course.
