# Trickles on other nodes kept out a batch that needs most of a quota's room
<!-- index: Bills and quotas | near a quota's limit, small writers' claims left a large batch no turn -->

**How it shows.** Found by a tester of the [turns between claims](../replication/claims-that-defeat-each-other.md). A tenant with a limit of 1.1 or 1.2 MB stored 19 KB, and wrote a few small messages a second through each of six nodes.
One message of 950 KB to the ninth node waited over 10 s in 6 tries of 8, and went in when the trickles ended. Nothing is lost, and the errors are retriable. It came with [the claims](racing-writers-overshoot.md), and is older than the turns.

**Cause.** Each writing node claims its share of half the room, however little it uses. Turns go by id, so a later node whose batch doesn't fit beside those claims declares nothing, and nobody makes way.

**Fix.** A batch of a larger power of four than another node's claim goes before it, whatever their ids. The trickles' claims lapse within a second, and aren't renewed while the large one stands.
They wait for about that long. Claims of like sizes still go by id: a strict order of sizes would have each of several equal batches yield to the others' passing claims.

**A wrong first fix.** It put a batch first if it was over twice another's claim. But a waiting node declared its batch less its slice, so each of several equal batches could think itself first. An independent test of the fix
saw them wait up to 17 s. A node now declares its batch's size, and classes of sizes give one order for all.

**Not tried.** A node that has long been out of turn could claim anyway, but two such nodes would defeat each other again.

**Test.** `RacingWritersTest.tricklesOnOtherNodes…` and `AllowanceTest`. Three simulated races of equal batches passed even without the second fix, and weren't kept.
