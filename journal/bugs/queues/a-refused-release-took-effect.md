# A refused release took effect
<!-- index: Consumer groups and queues | the repeat of a change of visibility found it done, and called the message not in flight -->

**Found by** an independent record of clients' requests. `ChangeMessageVisibility` to 0 met flushes that stalled for 3 s, and got a final `MessageNotInflight` in 3 of 3 runs, though it had released the message.

**Cause.** The asked node repeated a try that was in doubt, and passed on the repeat's answer.

**Fix.** After a try in doubt, any answer that says that nothing was done becomes 503, for every kind of request. Leaders say when they have done nothing, so that an ordinary refusal leaves no doubt.

**Tests.** `SqsLostCallsTest.aReleaseThatHasTakenEffectIsNotRefused`, `aSendThatIsStoredIsNotCalledDenied`, and `SqsOnceTest`.

**Cost.** Before cluster version 4 every refusal by a leader leaves doubt, so a few true refusals come as 503 first.
