# A late request changes a pin

Found by a tester of the catalog nodes, with a proxy that made the way to one node 4 s slow.

**How it showed.** `unpin job` returned, `pin job` started the name afresh, and seconds later the first command ended that pin too. In the same way a
late `pin job` started an ended name, and a late `pin --share` opened a pin that had been closed since.

**The cause.** A call is repeated on another node while its first attempt is still on its way, and each attempt acted on whatever had the name when it arrived.

**The fix.** `site.Invoke`, which makes the repeats, first asks what the name means (`Find`), and sends the answer with every attempt. The transaction tests it. An
`unpin` that fails the test does nothing. Starting afresh and setting the sharing fail with `ABORTED`, and a caller that is still there looks again. Setting
the sharing counts as a change even if it was so already, or an earlier `--share` could still pass. The test is `control.TestALateRequestChangesNothing`.

It costs those commands one more round trip. Plain joins change nothing, and don't ask.

Script: `e2e/bugs/catalog/late-unpin-ends-the-next-pin.sh`.
