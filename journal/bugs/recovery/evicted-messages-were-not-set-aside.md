# A preview said that evicted messages are set aside
<!-- index: Recovery from a loss | previews now name what stays in the bucket, and `journal given-up` reads it from there -->

Found by an independent test of the operator's tools.

**How it showed.** `controller accept-loss` forgot a topic whose 400 messages had left the disks. It said that three nodes set aside offsets 0 to 399, and no file was written. `keep-side` and `journal accept-loss` said the same.
The operator is then told to run `quire tier resume-deletion`, which deletes the only copy.

**Cause.** A node copies only from its local start, and its report to the previews had only the piece's start.

**Fix.** The report has both. Every preview names the offsets that go into files and those that stay in the bucket, with their journal and partition id. That includes the batches of a commit that damage may hide.
`quire journal given-up` reads those from a copy of the journal's objects (`BucketCopy`). `resume-deletion` is refused until the audit after lost metadata is over, since a side that is kept later would otherwise lose its objects at once.

| Option | Verdict, by reading |
|---|---|
| Download them into given-up files | The bucket may hold a hundred times what the disks do, and a replica takes no part until it has set everything aside. An outage of the bucket would hold up the recovery too |
| Send the operator to `restore --as-of` | It worked in the report, but needs a second cluster, and a backup that names the objects. Full disks and rebuilds evict sooner than the next backup |
| Keep those objects for ever | A deleted tenant's messages could then never be erased |
| **Read the objects by their own directories** | Chosen. It needs no map, backup or cluster |

The previews also say that the bucket may have deleted messages which old disks still count as theirs. They can't list those without reading the bucket.

**Cost.** One more field in `/api/node/holdings`. Of a node that doesn't send it, the preview says that it can't tell. `keep-side` asks every node for its pieces.

**Tests.** `LossPreviewTest.whatHasLeftTheDisks…`, `aSideThatIsGivenUp…` and `hiddenCommitsAreSaid…`; `GivenUpCommandTest.messagesThatWereLeftInTheBucket…`; `ForkedPartitionsTest.theBucketKeepsEverything…`.
