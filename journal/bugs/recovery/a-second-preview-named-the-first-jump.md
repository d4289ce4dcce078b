# The preview of a second loss named offsets that never were
<!-- index: Recovery from a loss | the survey dropped each piece's gaps -->

Found by an independent test of the core.

**How it showed.** With all ten messages intact, the second `controller accept-loss` said `LOSES offsets 5 to 132615417671679`. That was the first loss's jump.

**Cause.** `LossSurvey` rebuilt each piece to leave its damage out, with a constructor that also left out its gaps. `journal accept-loss` did the same for pieces in other journals. The test of gaps called `PartitionFate` directly, and so missed it.

**Fix.** `Holding.mended()` keeps all else. It costs nothing.

**Test.** `LossPreviewTest.neitherPreviewNamesTheJump…`.
