# A wipe frees a pruned pin's first copy

**Found by** the tester of the core. Script: `e2e/bugs/source/wipe-frees-a-pruned-pins-first-copy.sh`. It came with [the rescue of pruned pins](outage-ends-a-pins-evacuation-for-good.md).

A pin had one whole copy, and its snapshot was pruned. The catalog node was wiped, more files changed than fit, and the stores freed that copy.

**Cause.** The pin had forgotten its first copy, and the source's word that it had never left its hold let it abandon all of its moves.

**Fix.** A pin whose hold is gone abandons only the moves since the control state's founding. The source's word is no longer needed.

**Test.** `TestARescueGivesUpNoMoveThatARestoreMayHaveHidden`.
