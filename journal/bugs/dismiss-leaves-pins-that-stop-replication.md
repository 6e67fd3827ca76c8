# dismiss leaves pins that stop replication

Found by a tester of the operator's tools. A trial's pin on snapshot 3 outlived `dismiss 3`, and hid the source's own snapshot 3.
[foreign-pins-drop-a-pinned-tree.md](foreign-pins-drop-a-pinned-tree.md) has the cause, the fix and the tests.

Script: `e2e/bugs/operator/dismiss-leaves-pins-that-stop-replication.sh`.

**The script was wrong later on.** Under load, half of its runs failed at `dismiss 3`, which said that no pins wait for 3. The source had meanwhile numbered a snapshot above 3,
which ends the wait, as [failures.md](../../docs/failures.md#a-worker-that-remembers-too-much) says. In other runs it got there before `status` did, and the script skipped `dismiss` unnoticed.
It now stops the source until `dismiss` has run, and insists that `status` names it.

**A second reader found it as strict.** The verdict and its 30 s are unchanged, and `dismiss` can no longer be skipped. d25255d still fails it, stuck at head 2. With the fix the heads were 3, 4 and 5,
so the site does get a snapshot 3 of its own. The source's restart takes snapshot 2, so the numbers in the script's messages are one too low.
