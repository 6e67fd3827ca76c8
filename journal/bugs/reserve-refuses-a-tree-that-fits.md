# A reserve refuses a tree that fits

**Replaced:** [the reserves are deleted](../no-reserves.md), with their scripts and tests.

**Found by** a tester of the reserves. Script: `e2e/bugs/pins/reserve-refuses-a-tree-that-fits.sh`.

A tree of 200,000 files takes 11.9 MB, which is the manual's 60 bytes an entry. Stores that may give it 14 MB refuse it as too large, and `status` says so.
The pin then ends when `source.dir` and the catalog node are lost. It reads with larger stores, and with the code from before a reserve's transfers were bounded.

**Promise.** A live pin outlasts the loss of all catalog nodes (PIN1), on stores of the size that failures.md asks for.

**Cause.** `fits` in `internal/meta/replica/reserve.go` measures the whole directory. During a transfer that has the saved segments as well as the tables made from them.

**Fix.** The quarter bounds the catalog alone. With a transfer's segments, which go at its end, a reserve may take half.

**Test.** `replica.TestATransfersSegmentsHaveRoomOfTheirOwn`.

The script gave up on a tree of 12 MB or more, which its random names sometimes reach. It now takes up to 12.5 MB, with the same 14 MB of room.
A second reader found that as strict: the limit guards only the set-up, and a larger tree is harder to fit.
