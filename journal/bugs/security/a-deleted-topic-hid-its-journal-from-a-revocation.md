# A deleted topic hid its journal from a revocation
<!-- index: Security and isolation | the catalog no longer showed the tenant where it was still served -->

**Found by** [the fix before](a-revocation-was-confirmed-too-soon.md), as what it left, and shown by an independent test. A journal was cut off with all its replicas, the tenant's DeleteTopics timed out, and a revocation was then confirmed. The login went on reading and writing there.

**Cause.** A journal without a leader held a revocation up only if the catalog showed the tenant in it.

**Fix.** Every node notes the journals of each deletion that it applies, and forgets one when its leader has answered with that version (`UnheardDeletions`). A node that starts, or jumps to a snapshot, doubts every journal until it has answered. So it doesn't matter which node is asked.

| rejected | why |
|---|---|
| Waiting for every journal without a leader | It is simpler, but one dead journal would fail all tenants' changes of passwords |
| Keeping deleted topics' journals in the metadata | A new kind, so no help until an upgrade is finalised, and a second commit for each deletion |

**Cost.** Each node asks the leaders of a deleted topic's journals once, and all leaders once as it starts. A node that has started while a journal and all its in-sync replicas are out of reach confirms no revocation until one is back; another node may.

**Test.** `UnheardRevocationTest.aTopicWhoseDeletionWasNotHeard…`.
