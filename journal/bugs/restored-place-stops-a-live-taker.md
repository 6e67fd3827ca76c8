# A restored place stopped a live taker

**Found by** the fixer of restores, following a tester's lead. Script and test: `e2e/bugs/source-machines/restored-place-stops-a-live-taker.sh`.

`source.catalog_copy` was replaced by a backup while the taker ran. It exited, saying that another machine had its address.

**Cause.** Any other reign with its own address counted as such a machine's, also an earlier one.

**Fix.** Only a later reign counts, and otherwise the taker begins a new one. By itself that made [two takers](restored-place-makes-two-takers.md). It is safe now that [no reign's number is repeated](restarted-taker-repeats-a-reign.md).

The lead was a hold that leaked once in such a restore. That didn't show, whether the place was replaced before or after `hold` took effect.
