# The last nodes to answer after a common stall were fenced
<!-- index: The controller | the patience for a stall of most nodes ended the moment that half had answered -->

**Found by** a run at scale. Seven of 100 healthy nodes on 26 cores were fenced at once, and were back within 0.3 s.

**Cause,** from reading, since that run wasn't repeated. While most nodes are silent, each may be silent for 4.5 s. But that was worked out afresh at each verdict.
After a stall of 2 s, the first verdict at which half had answered fenced all the rest. That fits both "at once" and "back within 0.3 s", and the simulator shows the same.

**Fix.** The longer patience lasts until 0.6 s after most have answered. Besides, a node that reports a wait of 0.5 s for a core may be silent for 3 s during the next 30.
A process in its first 30 s gets no such allowance, since all wait that long then, and their failovers are the slowest anyway.

A node that is starved without warning can't be told from a frozen one, and is still fenced after 1.5 s.

**Cost.** A node that dies in a common stall is fenced up to 0.6 s later, and one that dies while starved 1.5 s later.

**Tests.** `SaturationTest.theLastNodeToAnswer…` and `SaturationTest.aNodeThatHasLatelyWaited…`.
