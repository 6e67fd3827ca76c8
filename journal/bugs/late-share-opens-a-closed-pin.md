# A late share opens a closed pin

Found by a tester of the catalog nodes. The first attempt of a `pin --share` arrived after `--share=false`, and another user joined.
[late-unpin-ends-the-next-pin.md](late-unpin-ends-the-next-pin.md) has the cause and the fix. The test is `control.TestALateRequestChangesNothing`.

Script: `e2e/bugs/catalog/late-share-opens-a-closed-pin.sh`.
