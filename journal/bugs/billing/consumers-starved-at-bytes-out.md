# Consumers starved at `bytes-out`
<!-- index: Bills and quotas | turns went by luck, and a light consumer could lose every one -->

**Found by** an independent test of clients.

**How it showed.** Beside four consumers that read batches of 1 MB at their tenant's quota, a queue got no job for 44 s, and consumers of 20 bytes a second got nothing for 50 s.

**Cause.** All waited for the same debt, and woke together. The first overdrew the account again, and the others began a new wait, with no memory of the last.

**Fix.** One that has been passed over may read at a debt of 3 to 5 s, where the others may only at 3 s (`FetchHold`). Its place in that range is its wait, divided by its wait plus the cost of its last read.
So light consumers go first, equal ones take turns, and the largest overdraft is what it was.

| rejected | why |
|---|---|
| A line in the account | Its head may be idle, silenced by its throttle time, or gone |
| By the wait alone | A light consumer would wait for every heavy one in turn |
| Waking them just before the debt is paid | Two consumers that take turns never let it get that low |

With only one batch in each turn, light consumers still fell behind, so a turn is at least a tenth of a second's worth. They then waited 12 to 17 s.

**A test of the fix** found two harms. While consumers compete, their tenant stays at least 3 s in debt, which is all of the timeout that the manual advises.

| harm | change |
|---|---|
| librdkafka's fetches timed out, and it presumably lost its place with its connection | A fetch in debt is answered empty after its usual wait |
| Searches by time always timed out | While consumers take turns, a search doesn't wait for the debt at which they read |

That change to searches was suspected of starving the consumers. An independent test measured it: beside two searchers they waited 13 to 32 s, against 16 to 35 s without any of these changes.

**Tests.** `QuotaTest.consumersThatWerePassedOver…`, `.aSearchDoesNotWaitForTheDebt…` and `HeldFetchTest.aFetchInDebtIsAnsweredAfterItsUsualWait`.
