# A catalog node that missed the upgrade freed a live pin's files

Found by the tester of the operator's tools. Script: `e2e/bugs/operator/missed-catalog-node-frees-evacuated-files.sh`.

A node of c593eaaa joined upgraded ones, and `status` had no problem. Its lists of pins lacked `inherited`, so stores freed the evacuated files of a pin that was `--like` an ended one.

**The cause.** The protocol's meaning had changed, and its version hadn't.

**The fix, and its cost.** [The protocol is `v3`](../protocol-v3.md). Daemons of another version refuse each other, and `status` names them.

**The tests.** `TestOnlyWorkersMaySpeakTheEarlierProtocol` and `TestTheProtocolIsAsRecorded`.
