# The simulator looked only when a timer had just fired
<!-- index: Testing and measuring | a healed node never seemed idle, since every look fell on a workload's timer -->

**Symptom.** Seed 10000223: "60 s after the faults ended, node 0 can't read all that it should hold".

**Cause.** It could read everything. A node counts as healed only when its engine has no task waiting, and the simulator looks every 200 ms. The node had started at the instant of the first look, and a workload gives it a task
on a timer that divides 200 ms. That one task was waiting at every look.

**Fix.** In the second half of the same 60 s it looks every 125 ms. What it asks is unchanged, and so is every schedule that settles within 30 s.
