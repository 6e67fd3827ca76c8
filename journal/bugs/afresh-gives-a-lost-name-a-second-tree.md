# --afresh gives a lost name a second tree

Admitted by the manual, and shown by the fixer of pins. Script: `e2e/bugs/pins/afresh-gives-a-lost-name-a-second-tree.sh`. It is open.

A job makes its name after a backup, with the link cut, and its worker freezes. The catalog nodes and stores are restored. `pin --afresh` on another worker then starts the name on a newer snapshot. Without the flag it is refused.

**Why no rule can fix it.** Take the same history, but let the worker freeze just before the job asks for the name. The restored nodes, the source and the other worker then have the same bytes and get the same messages.
There the name was never used, and `--afresh` must make it, as ca881442 promises. So it makes it here.

The only other answer is to refuse both, which is what leaving the flag out does. Refusing the flag too would stop every new name for a pin lifetime, or until `dismiss --names`.
That takes the word from the owner, who can know of the job, and gives it to the operator, who gives it for all users at once.

With the link up, the source may have heard of the name. [Its list of names](../claims.md#the-problem) was tried for that, and removed for its gaps.
