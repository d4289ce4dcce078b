# A term ended in the middle of Ratis's reply
<!-- index: The controller | Ratis closed its count of pending requests under the thread that was replying to one -->

Found by CI: `ChangedControllersTest` failed once.

**How it showed.** The leader logged `Unexpected failure … available = -1 < 0`, from Ratis's `ResourceSemaphore`, while the controllers changed.

**Cause.** A race in Ratis 3.3.0. After applying a command, its updater looks up the leader's state and releases the command's permit, with no lock. A step-down or a close
can come between the two. That takes all the permits away, so the release throws. A change of controllers invites it: applying the last command is what makes the voter close.

The command was committed and applied, and Ratis went on. Its caller was told `NotLeadingException`, which means "outcome unknown". So nothing was lost, but an operator was told of a bug.

**Fix.** Ratis ends a term in three steps: it hides the leader's state, stops the feeds, and closes the permits. The feeds are ours, so stopping one now waits for a reply that has begun (`ReplyFence`).
A later reply finds no leader's state.

| Other options | Why not |
|---|---|
| Give Ratis a plain future | It only hides the failure. Ratis still logs an error of its own. |
| Reply under Ratis's lock | A close doesn't take that lock, and can't be made to, since it waits for the updater. |
| A setting | The permits are counted whatever their limit. |

**Test.** `EndOfTermTest` holds the updater inside the reply, and then steps down or closes. Both cases gave CI's exception before the fix.

**Cost.** One uncontended lock for each command, on a voter that has led.
