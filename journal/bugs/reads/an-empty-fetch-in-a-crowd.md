# A fetch that might not wait was answered empty, though there were messages
<!-- index: Fetches and metadata | a fetch with no wait didn't wait for memory either -->

**How it showed.** Found by the tester who checked the promises. Of 200 fetches at once with `max_wait_ms=0`, a seventh came back empty. `bin/differential` met it too. No consumer lost its place.

**Cause.** Each read of the disk reserves a whole batch. When memory is scarce a fetch waits in line for it, but not if it was due, and with no wait it was due at once.

**Fix.** The client's wait is for messages to be written. A fetch that has some now waits for memory like any other. So does one that has another request behind it, which a tester of the first fix found still empty.

**Cost.** Such a fetch can take up to 2 s in a crowd, and holds up the requests behind it. If there was still no memory by then, it was answered without messages, until [a later fix](a-fetch-is-empty-during-a-move.md).

**Test.** `FetchTest.aFetchThatMayNotWaitForMessages…`.
