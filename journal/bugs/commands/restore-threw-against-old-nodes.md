# `quire restore` threw against nodes of 0.2.0
<!-- index: Commands and deployment | it now refuses before it begins -->

**Found by** an independent test of going back to 0.2.0.

**How it showed.** The command ended with a NullPointerException, while the restore went on.

**Cause.** Those nodes' report has no list of what is missing.

**Fix.** The command refuses while any node runs 0.2.0. Taking the list for empty would have vouched for backups that nobody had checked.

**Test.** `RestoreCommandTest`.
