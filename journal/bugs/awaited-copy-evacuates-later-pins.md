# A hold that awaits the catalog's copy evacuates later pins

**Seen once** by a tester of the source. It has no script.

An evacuated pin's old hold stays until the second place has its tree. Meanwhile it counted against the budget, so later pins were evacuated for nothing, and unopened files crossed the link.

**Fix.** `ToEvacuate` counts such a hold as leaving. `status` still shows the excess, and the hold still goes when space is short.

**Test.** `TestNoPinIsEvacuatedForAHoldThatAwaitsTheCatalogsCopy`.
