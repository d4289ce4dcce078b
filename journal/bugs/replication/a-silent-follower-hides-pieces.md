# A silent follower hid a partition's pieces
<!-- index: Replication and health | a listing of pieces was empty, and the fault test missed the moves that it aimed at -->

**Found** in a fault campaign that needed all its five tries to strike an unfinished move. One more miss would have failed it.

**Cause.** To hold a move, the campaign pauses a follower of the source. `PieceSurvey` asked only the followers whether its node still led, waited a second, and then listed no pieces.
The operator's move begins with that survey, so it had never started when the fault came. All four strikes at that step missed.

**Fix.** After 50 ms the controller is asked too, as for a fetch. The next campaign hit all three of its moves, one at that step.

**Cost.** One shared question to the controller while followers are slow.

**Test.** None of its own. The reports of `FaultTest`'s cases for moves count the hits at each step.
