# A renewed lock was shorter than its worker was told
<!-- index: Consumer groups and queues | A renewal kept the old duration, and the reply gave the new -->

An independent test of queues found a renewal that was confirmed for 60 s, and ended after 6.

**Cause.** The lock kept its first duration, while the reply read the present setting.

**Fix.** A renewal takes the present setting. A reply states its loans' own duration, or the lower of the settings at its start and its end.

**Tests.** `DeliveriesTest.renewalLastsAsLongAsTheSettingNowSays`.
