# --unrenewed ends a pin in use

Found by a tester of the catalog nodes. `unpin --all --unrenewed 1m` ended the pin of a mounted view. The clock for pins moves once a minute, and the command took
the difference of two readings as exact. It also listed first and ended later. The limit now goes with the request, and the transaction tests it with a tick to
spare, and never below two renewals. `pins` shows the least time that can have passed. The test is `control.TestUnrenewedSparesAPinInUse`.

Script: `e2e/bugs/catalog/unrenewed-ends-a-pin-in-use.sh`.
