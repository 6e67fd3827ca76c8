# On a slow link, evacuation starts too late

What is left of K19, shown by a tester of the remaining bugs. Script: `e2e/bugs/remaining/slow-link-evacuates-too-late.sh`.

A pin holds 45 MB, which takes 150 s to cross an uncapped link of 2.4 Mbit/s, while new data fills the source in 280 s. With `TO_THE_END=1`, the first
evacuated megabyte had arrived after 185 s, and a write at the source failed after 279 s. With `source.link_rate` set to the true rate, it had arrived after 72 s and all
new data had room. That breaks HOLD8. By default the script stops after 80 s, and judges only whether evacuation has begun.

**The cause.** `budgetLocked` in `internal/source/budget.go` takes `evacuationRate` (line 22), 50 MB/s, unless the config has a lower cap. It doesn't use the rate that the link measures.

Open. Setting `source.link_rate` avoids it.
