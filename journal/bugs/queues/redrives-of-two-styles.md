# A tenant's and an operator's redrives skipped each other's kept letters
<!-- index: Consumer groups and queues | The saved place had names as the last login said them -->

An independent test of the operator's tools found it, with no fault. A tenant's redrive kept seven letters that their topic refused. The operator's then left them out, wrote six newer ones, and exited 0. The tenant's next wrote all thirteen.

**Cause.** The place that redrives share named its exceptions as the saving login did. A login of the other style found none for its topics.

**Fix.** A redrive works in full names throughout, and shortens them only to send and to report. The place says that its names are full. In one without that word, a name has whichever style gives a topic of the group's queues.

At first such a name was taken for short unless it began with the group's tenant. An independent test of this fix showed that the group `billing.workers` then lost track of its kept letters from `jobs`.

Translating only when the place is saved was smaller, but a tenant's redrive would then have put its prefix before another tenant's topic, in which an operator had given the group a queue.

**Test.** `RedriveTest.tenantAndOperatorGoOnFromEachOthersKeptLetters`, in both directions, and `RedrivePlaceTest`.
