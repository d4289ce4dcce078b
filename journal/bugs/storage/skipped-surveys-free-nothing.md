# Files that had skipped a survey were never freed
<!-- index: Storage | only the head of the surveys' queue was looked at -->

**Found by** an independent test of load and time.

**How it showed.** After DeleteRecords on an old topic, 370 MB of files stayed for 70 MB of messages. Later, writes were refused with a third of the disk in use.

**Cause.** A sorted file in which nothing has died skips its turns for a survey, and goes to the back of the queue. Once a file that had had its survey came to the head,
`Reclaimer` took the whole queue to be up to date. Only another death started it again.

**Fix.** It passes over the files that are up to date. If all are, it remembers that until the next death, so an idle store still does nothing.

**Test.** `SpaceTest.sortedFilesThatHaveLongSkippedTheirSurveys…`.
