# Slow links and unusual stores stop uploads or erasure
<!-- index: Storage | deadlines follow sizes, and a refused key holds up no other -->

**Found by** independent tests of the bucket, and by comparing the client with S3's documents.

| showed as | cause | fix |
|---|---|---|
| At 170 KB/s nothing was ever uploaded | Each PUT had 60 s, and was repeated unchanged | A call also gets the time that its bytes take at 64 KB/s |
| One manifest that couldn't be deleted kept a deleted topic in the bucket, silently | One refusal failed the whole step, for ever | `RefusedDeletions` sets such keys aside, reports them, and tries again |
| Nothing was erased from a store without DeleteObjects | No other call was tried | Keys are then deleted one by one |
| With versioning, deleted messages stayed | A deletion only added a marker | If a PUT is given a version, each version of a deleted key is erased |
| A 200 with no body passed for an empty folder | The SDK reads it as a last page | A page must say whether it is truncated |
| A proxy that ignored `Range` stopped uploads with no reason given | The status wasn't checked | It is named |

A deadline that follows progress would suit any link, but the HTTP client shows none. A call that hangs now holds its slot for longer: 18 minutes for a full object, if the server stops reading it.

**Tests.** `S3BucketTest`, against small mock servers, and `BackupCopiesTest.aKeyThatCannotBeDeletedIsReportedUntilItGoesAndHoldsUpNoErasure`. No real store with versioning was tried.
