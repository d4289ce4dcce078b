# In an outage of the bucket, moved partitions' writes and local reads waited
<!-- index: Storage | reads that waited for the bucket kept every place in their tenant's window -->

**Found by** random schedule 10016300 at 39fe50d8. By its symptoms it had been taken for [an old retry](../producers/an-old-retry-waits-for-the-bucket.md), but no write in it looked for an original.

**How it showed.** The bucket failed. Idempotent producers of a partition that had moved then waited 3 s for each look-up of their rows, and two of them got no answer within 10 s.

**Cause.** A node has about sixteen queries about earlier pieces under way for each tenant (`QueryWindow`). Consumers of evicted messages held them all, each until three replicas had given up on the bucket.
Behind them waited the look-ups in archives of forgotten producers, and reads of earlier pieces that were still on disk. A few dozen such tenants would have filled the window for everybody.

**Fix.** Look-ups in archives have a share of their own. And a replica whose downloads have had no answer for 3 s refuses reads of evicted messages at once. One a second still starts a download, which shows when the bucket is back.

| option | verdict |
|---|---|
| The asker takes a query that is over a second old out of its window | Queries are as slow on a full link, and the window is what keeps their answers from overflowing it |
| The replica says that the query needs the bucket | Exact, but a new message, which a cluster that isn't finalised can't use |
| Refuse once a request has failed in all its tries | That takes 80 s if the bucket hangs |

**Cost.** Reads of evicted earlier pieces can fail, retriably, for a second after an outage, or until a hung GET is given up after 20 s. They also fail while every download takes over 3 s.
Reads of local earlier pieces can still wait in an outage's first 3 s. Look-ups by time and epoch that need the bucket still keep their places.

**Test.** `MovedPartitionsInABucketOutageTest`, whose case of the first 3 s is expected to fail. The seed passed with this change alone.
