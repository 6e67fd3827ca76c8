# A `directory` source with no place for a copy forgets an unheard retirement

*Replaced by [second-place](../second-place.md).*

What remains of [lost-state-forgets-an-unheard-retirement](lost-state-forgets-an-unheard-retirement.md), **found by** its fixer. Script: `e2e/bugs/recovery/retirement-is-lost-without-a-place-for-a-copy.sh`.

The source can't write beside its snapshots, and `catalog_copy` isn't set. A site is retired while it is away, and `source.dir` is then lost. The site returns and is served, against HOLD14.

**Cause.** The only record was in `source.dir`. All that the source can read is the same as if it had retired nobody, and then it must recover unasked, so no fix is possible without a second place.

**A fix for most of it.** Such a source does have one more place, the directory of its config, and now keeps the list there (`internal/source/keptroll.go`). `status` says if it can't.
That covers a lost, old or damaged `source.dir`. `TestASourceWithoutAShelterRemembersItsDecisions` failed without it, and the script's old case is now its control.

**What is left** is the loss of that directory too, as when the machine is set up anew. The script now does that. The source has then lost all that it could write, so no fix is possible.
Refusing `holds retire` until `catalog_copy` is set would break HOLD14 and SRC3.

A second reader checked the change of the script. Its control has the old case's steps and verdict, and passes. So does the old script, with and without `catalog_copy`. CI runs no control, so there the Go test alone covers that case.

**The stores are no such place.** A site that is away can't be told, and that includes its stores. In the script one happens to be up, and could be told over a new call. That was not built: it would mend only that case,
and a store's word would then release its site's holds, which [its role](../../docs/security.md) may not. Other destinations already keep the list. Asking for `takeover` after every such loss would break SRC2.

Open.
