# A pin is granted without witnesses

K3, shown by a tester of restores. `pin queued` returned with all stores down, and after a restore its job got a newer tree. A pin went to the stores only after its
grant. A named one now waits for most of them. The scheme is in [head-without-witnesses.md](../head-without-witnesses.md). The test is
`control.TestNothingIsConfirmedBeforeMostStoresHaveIt`.

Script: `e2e/bugs/recovery/pin-without-witnesses.sh`.
