# A lab released a real source's holds

Found by a tester of the source's holds. Script: `source-holds/trial-deletes-real-holds.sh`.

A lab on the subvolume of a stopped source used the same snapshots directory, and `lab down` released all that was in it. `lab up` now refuses a subvolume or dataset
that has holds. The other order does harm too, a real source starting in a stopped lab's directory, so `lab down` releases nothing if the list beside the holds has a
destination that the lab never served.

Test: `TestALabLeavesAnotherSourcesHoldsAlone`.
