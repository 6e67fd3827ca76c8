# A shorter `pin_lifetime` lapses an open view's pin

**Found by** the tester of the operator's tools. The operator lowered `pin_lifetime` from 24 h to 10 s, and restarted three catalog nodes one by one.
The pin of an open view lapsed, its hold went, and a changed file gave `ESTALE`. One run with `"1m"` lapsed it too. By reading, 90 s or more is safe.

**Cause.** A new leader applied its lifetime to renewals that were made under the old one. Their stamps can be a whole old tick (60 s) behind (`control.lapse`),
and an agent sits out the 30 s that it chose before, unless the epoch changes (`lease.awaitRenewal`).

**Fix.** The leader that first stores a lifetime with a shorter tick counts no pin as idle until one old renewal interval later. That also covers `unpin --unrenewed` and abandoned pins, which go by the same stamps.

**Test.** `e2e/bugs/catalog/shorter-lifetime-lapses-an-open-view.sh` and `TestAShorterLifetimeAllowsForTheOldTickAndTheOldRenewalInterval`.

**Cost.** Lowering `pin_lifetime` to under 30 minutes starts every pin's idle time again, also of those made with `--for`.
