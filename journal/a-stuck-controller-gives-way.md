# Bug: a controller whose thread was stuck kept its term

**Seen.** By reading, then by blocking the thread in a test. No node was pinged, fenced or replaced, and no topic created, for as long as it lasted. The node said that it was ready.

**Cause.** The quorum's heartbeats come from Ratis's threads, and its only check of progress concerns commands that have been proposed. A stuck controller proposes none.

**Fix.** `StallWatch` watches the controller's thread too. After 5 s the node isn't ready and asks the quorum to hand over, once a second. A term that it wins while
stuck is never announced, and so can't be handed over; after a minute the process therefore ends. The watch counts its own looks, so a pause of the whole process accuses nobody.

**Test.** `NodeTest.aControllerWhoseThreadIsStuckSaysSoAndHandsOver`. The ending after a minute has none.

**Cost.** A controller that spends 5 s on one task, which none has been seen to, loses its term.
