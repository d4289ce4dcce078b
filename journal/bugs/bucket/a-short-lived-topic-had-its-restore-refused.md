# A topic that keeps ten minutes made a sound restore refused
<!-- index: Storage | its expiry passed for a deletion, since no backup has its messages -->

**Found by** an independent test of the operator's tools. 0.4.0 has it too.

**How it showed.** With a busy topic whose retention was two periods of upload, about 60 of 65 restores said that messages which hadn't expired were removed.

**Cause.** Messages that a backup lacked were taken to be younger than that backup. Those of a topic that is never uploaded can be of any age.

**Fix.** Removals aren't looked for in such topics. The restore's own words already except them, by the same setting.

**A bug in the fix,** found by an independent test of it. It went by the earliest catalog alone, so a topic that was then set to keep everything, written and emptied came back empty and unnamed. Every catalog since the stated time must now show a short retention.
Expiry and size limits were judged by the earliest catalog too, in 0.4.0 as well. They now go by the highest limits of any.

**Tests.** `SoundRestoresTest.aTopicThatKeepsTooLittle…` and `butOneThatHasSince…`.

**Cost.** A restore may name a topic whose limits were raised in its last minutes, for messages that had rightly expired just before.
