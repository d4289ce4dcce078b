# A few dead megabytes kept a whole file
<!-- index: Storage | what was too little to look for was enough to keep a file from counting as mostly dead -->

**Found by** `RetentionTest.deletedRecordsGoAndTheRestStay`, which twice waited 60 s in vain. The first guess, [skipped surveys](skipped-surveys-free-nothing.md), was wrong: it failed again after that fix.

**Cause,** from the log and the code, since the files weren't kept. The partition had moved while it was written, so its two pieces died one after the other. Up to 8 MiB of dead bytes called for no survey.
So a file of up to 32 MiB went on seeming over a quarter live, and wasn't rewritten.

**Fix.** That allowance is 1 MiB. It matters only to stores that retain under 64 MiB.

**Test.** `LastDeathsTest`.
