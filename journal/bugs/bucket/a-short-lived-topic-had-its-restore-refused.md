# A topic that keeps ten minutes made a sound restore refused
<!-- index: Storage | its expiry passed for a deletion, since no backup has its messages -->

**Found by** an independent test of the operator's tools. 0.4.0 has it too.

**How it showed.** With a busy topic whose retention was two periods of upload, about 60 of 65 restores said that messages which hadn't expired were removed.

**Cause.** Messages that a backup lacked were taken to be younger than that backup. Those of a topic that is never uploaded can be of any age.

**Fix.** Removals aren't looked for in such topics. The restore's own words already except them, by the same setting.

**Test.** `SoundRestoresTest.aTopicThatKeepsTooLittle…`.

**Cost.** None.
