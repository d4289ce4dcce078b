# Listing a journal for its backup
<!-- index: Storage | a few pieces at a time, and again those that change, so the manifest is still of one position -->

**Problem.** A leader listed all of a journal's pieces in one turn, and went through them three more times on the engine's thread. Five million partitions on three nodes make 170,000 in a journal.
This was found by reading, and the pause was never measured.

| option | verdict |
|---|---|
| List each piece once, at its own moment | The map is of one moment. It would have extents beyond an early piece's end, or lack those of its start |
| Encode the state, and list a decoded copy elsewhere | Encoding is the same pause |
| Keep the list up to date always | A second row for every piece, and work for every batch |
| **List 1,024 in each step, with those that have changed since the step before** | Chosen. It ends after a fixed number of steps under any load, and the last step's position is the backup's |

The state names the pieces that change while a listing is under way, and so do the state machines whose rows are backed up. The bucket's worker does all that follows the last step.
A machine that forgot to report would give stale rows, so the simulator's schedules compare slow listings with instant ones.

One turn still copies the references to the journal's pieces.

## What backups cost in the bucket
Backups hold each retired object for half a day more. With retentions of two and seven days in one quiet journal, the bucket held 1.34 times its live bytes.
We guessed that rewriting half-dead objects was the cause, and gave retentions of up to five days a class of their own. Alone, that left it at 1.345.
Each merge also retires a copy. Merging only what is kept for six days or more, with the new class, gives 1.25. That change is not in the product. Its price is that a sparse backlog of five days has up to 1,440 extents instead of about 90.
