# Another site's job takes a lost pin's number

*Replaced by [second-place](../second-place.md).*

**Found by** a tester of the fix for [late-stores-cost-a-pin-its-number](late-stores-cost-a-pin-its-number.md). Script: `e2e/bugs/pins/other-sites-job-takes-a-lost-pins-number.sh`.

A `directory` source has no place for a copy of its catalog. `source.dir` and the catalog nodes of both sites are lost. The second site's node gets a new snapshot 1 before its store answers, and a job then pins that.
The first site has a pin on the old 1. Its cold read gave no answer in 60 s with everything up, against PIN1. `status` says both that it waits and that it gets errors.

**Cause**, by reading. `settleUntold` looks only at its own site's pins. The second site's store had witnessed the old 1, which shows that the number was given twice, but only a higher number moves the head on.

Open.
