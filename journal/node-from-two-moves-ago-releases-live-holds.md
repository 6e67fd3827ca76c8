# A node from two moves ago releases live holds

**Found by** a tester, as what is left of [empty-old-node-takes-the-site-back](empty-old-node-takes-the-site-back.md). Script: `e2e/bugs/pins/node-from-two-moves-ago-releases-live-holds.sh`.

A site's only catalog node is replaced twice, and the stores list all three addresses. The first machine boots with an empty disk while the third is down for 15 s.
A running job's changed file then gives `EIO`, against PIN1 and HOLD1. It showed in 2 of 2 runs, and the control, with one move, held. d25255d wasn't tried.

It also showed with one move, where the source lost `source.dir` and recovered before the old node returned. A mere restart of the source did no harm.

**Cause.** `followSet` (`internal/source/terms.go`) overwrites `left_addresses` at each move, and only the ledger has them. So the empty node counts as the newest, and its pins lapse for want of renewals.

**What is left to try.** Add to the list at each move, and keep a copy beside the holds.

Open.
