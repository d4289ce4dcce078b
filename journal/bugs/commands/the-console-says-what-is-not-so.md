# The console said what wasn't so
<!-- index: Commands and deployment | it hid most of a compacted topic, reset fewer partitions than it said, and showed wrong figures -->

Found by an independent test of the console, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| *Newest* showed 1 of a compacted topic's 30 messages, and a search missed a match | It went back by offsets | It steps further back until it has enough messages, and halves a step that finds far too many. A search that left older messages unread says so |
| Aborted messages looked like any other | Its fetches weren't told of aborts | It fetches transactional batches again as committed, and marks them |
| A link to offset 40 showed it as row 26 | Rows were sorted by time | Partitions are merged by time, and each keeps its order |
| A reset of all partitions moved one of three | "All" meant those with a commit | It means all of the topics that have one, in `quire group seek` too |
| 17 topics and 23 partitions were counted as 18 and 1,044 | The groups' hidden topic | It is left out |
| A live group had a lag of 0 in the list, and 120,000 on its page | The list knew only commits | It adds the rest of the subscribed topics. The metrics don't, or groups that never commit would raise alerts |
| A tenant's lag included dead letters | `GROUP-redrive` counted as a consumer | It is left out of the tenant's sum |
| A queue with a hidden topic had "0 dead", and the list had no column for dying messages | | Both say that topics are hidden, and the list has the column |
| The chart climbed smoothly through time spent on other pages | An average was drawn as a sample | It leaves a gap |
| Errors capitalised names, and were the client's own. Offsets that stayed were called moved. One partition had no *Next*. The integer 42 was shown as text | | Each as expected |

**Tests.** `ConsoleFiguresTest`, and `ConsoleLimitsTest` for the order. None covers the chart's gap, the tenant's sum or a queue's hidden topics.

**Cost.** Transactional batches are fetched twice. Crossing the gap after an accepted loss takes some dozens of fetches.
