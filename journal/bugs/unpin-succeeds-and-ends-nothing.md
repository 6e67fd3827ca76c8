# `unpin NAME` succeeds and ends nothing

A tester of the promises saw this once, with `go run ./e2e/record -seed 110112 -driver directory -read-only -sites 2 -for 3m -overlap 3 -longest 12s -faults lose-both,lose-both,lose-both,lose-catalogs,lose-source,lose-node,retire,resets,kill,snapshot`.
Script: `e2e/bugs/recovery/unpin-outruns-the-stores-after-both-are-wiped.sh`.

A pin was made. Within ten seconds `source.dir` and all of its site's catalog nodes were wiped twice, and two stores were restarted between the wipes. An `unpin` of its name waited through all that, and exited 0.
No node logged the pin's end. Two jobs then joined it, and it lived until it lapsed. That breaks `ended-stays-ended`. Six tries on btrfs, with one wipe or two and no store down, all held.

**The cause.** A source that can't write beside its snapshots forgets its sites with `source.dir`, which btrfs doesn't. It told the wiped nodes that their name was unclaimed,
and that word ended `namesInDoubt`. Until a store or an agent called, the nodes answered as a new site: `pins` listed none, `unpin` found none, and a name could get a second tree. The script shows that gap.

If the gap closes between `Find` and `Unpin`, the request says that the name has no pin. `Unpin` took it for a late one, spared the pin, and succeeded.
The logs fit that: the source answered 0.6 s before it was told of the loss. They don't show `Find`'s answer.

**The fix.**
- A state without a head that the source doesn't know sets `untold`. Names stay in doubt until most of the listed stores have been heard, or `dismiss --witnesses`.
- `Unpin` spares the name's pin only if the caller saw a live one that has ended since, as its own first attempt would leave things. Otherwise it answers `ABORTED`, and a caller that still waits looks again.

**Tests.** `TestWipedNodesSayNothingOfPinsBeforeTheStores` and `TestAnUnpinThatSawNoPinLooksAgain` fail without it.

**What failed.** Keeping the doubt only while there is no head. The source offers its first snapshot within two seconds, and the script still failed.

**The cost.** At a new site, named pins, `pins` and `unpin` wait until a store has started, and `status` says so. No file could be read before that anyway.
`TestFirstSetUpWaitsForEveryListedNode` therefore enrols one before it expects no problem.
