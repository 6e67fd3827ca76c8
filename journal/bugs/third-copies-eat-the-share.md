# Third copies ate the share

Found by a tester of the stores. Script: `e2e/bugs/stores/third-copies-eat-the-share.sh`.

A store's reboot raised the kept data from 57 to 75 MB for good, and the next evacuation found no room.

**Cause.** Nothing took a label off a store that had stood in.

**Fix.** In its repair, a store unlabels the blocks that two stores before it in their order have just read. The first two holders never do, so two copies always stay.

**What failed.** A pass that ran just before the returning store answered calls succeeded without it, and wasn't repeated. A pass that skips a store which isn't lost now is.

**Shown by** `store.TestThirdCopiesLoseTheirLabels`.
