# A hung disk is blamed on the network

**Found by** a tester of the operator's tools. One catalog node's disk hung, and the other two restarted. `retire` failed until that process was killed, and `status` at times said only to check `peer_advertise`.

**Promise.** `status` names what is wrong, with a remedy.

**Cause.** The node goes on answering that it serves, if etcd has stopped outside a commit. The report named such a node only when another one led.

**Fix.** It is named too when most have stopped, and the remedy is to mend the disk, or to kill the process and use `retire --dead`. It costs nothing.
`retire` still fails until then, as promised: that disk may have the only copy of the newest head, and `--dead` refuses a node that answers.
No other hang needs a kill. `retire` took a node that was stopped by a signal, with and without `--dead`, and with `--dead` after the others had restarted. It also took one whose disk hung while the others ran.

**Tests.** `TestTheNodeThatTheRestartedWaitForIsNamed`. `e2e/bugs/operator/hung-disk-is-blamed-on-the-network.sh` showed the bug in one run of four.
