# An empty store hides a lost pin's number

*Replaced by [second-place](../second-place.md).*

What remains of [late-stores-cost-a-pin-its-number](late-stores-cost-a-pin-its-number.md), **found by** its fixer. Script: `e2e/bugs/pins/empty-store-hides-a-lost-pins-number.sh`.

A store has lost its disk too, and answers while every store and worker that knows of the pin is silent. A job then pins the new tree under that pin's number. If it runs for a pin lifetime, the old pin ends with `ESTALE`, against PIN1.

**Cause.** Every process that is up has an empty disk, exactly as at a new site with one store. That site must start jobs, and no config lists the stores.

**Rejected.** Such a source could take its first number from the clock. Every new one would then start in the millions, and `ancestors-1` has a slot for each number.
A mark beside the config would have to be written as snapshots are taken, in a directory that the source often can't write to.

Open.
