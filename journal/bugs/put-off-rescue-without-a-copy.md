# Without a copy of the catalog, a rescue that is put off loses its hold

What remained of [put-off-rescue-loses-its-hold](put-off-rescue-loses-its-hold.md), **found by** its fixer. Script: `e2e/bugs/pins/put-off-rescue-without-a-copy.sh`.

Neither the source nor a store can keep a copy of the trees. The catalog node and `source.dir` are lost in turn, never together, and an evacuated pin loses files, against PIN1 and CAT8.

**Cause.** Any hold that the catalog didn't know put off every rescue, even a hold that was older than the pin. Meanwhile both sites could lose the number of the hold that stands in.

**Fix.** Only a later hold can stand in. So a rescue goes ahead if the catalog has the pin's snapshot and every hold that was taken since (`knowsAllSinceLocked`, in `source/rescue.go`).

**Test.** The script.
