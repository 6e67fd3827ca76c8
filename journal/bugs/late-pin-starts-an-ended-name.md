# A late pin starts an ended name

Found by a tester of the catalog nodes. The first attempt of a `pin job` arrived after `unpin job`, and a late worker got a newer tree.
[late-unpin-ends-the-next-pin.md](late-unpin-ends-the-next-pin.md) has the cause and the fix. The test is `control.TestALateRequestChangesNothing`.

Script: `e2e/bugs/catalog/late-pin-starts-an-ended-name.sh`.
