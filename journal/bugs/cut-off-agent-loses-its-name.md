# A cut-off agent loses its pin's name

K4, shown by a tester of restores. A job started with the stores down. After a restore its second worker got a newer tree, since only the first worker's agent knew
the pin, and agents get five seconds. No name is granted now until most stores have it, so they hand it back. The scheme is in
[head-without-witnesses.md](../head-without-witnesses.md). The test is `control.TestNothingIsConfirmedBeforeMostStoresHaveIt`.

Script: `e2e/bugs/recovery/cut-off-agent-loses-its-name.sh`.
