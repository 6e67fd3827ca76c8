# One version of the protocol for each release that changes it

ca881442 added fields whose absence changes an answer's meaning, and still spoke `v2`. A server drops the fields that it doesn't know, so
[an old catalog node](bugs/missed-catalog-node-frees-evacuated-files.md) voted, led and lost files, and old nodes and agents gave other trees than were asked for.

**The rule.** The version is in the name of every call, so no earlier server can take a later call, on the network or on the agent's socket. A later server takes
an earlier call only from a worker's certificate, for a method that workers may call (`internal/rpc/pb/version.go`, `Server.authorize`). A node may be a worker too, so such a caller is never told that a
list of pins is complete, which is all that lets a store free data. `TestTheProtocolIsAsRecorded` compares every call and field with `testdata/v3.txt`.

| Rejected | Why |
|---|---|
| Refusing every earlier caller | A running job has the `run` or the Go client that it began with, and would hang or lose its writes |
| Checking each answer against its request | It needs a new check for each new field, and comes after the pin is made. The two such checks are deleted |
| A version in the TLS handshake | It doesn't cover the agent's socket, and an earlier peer would show as down, so that `retire --dead` took it |

**A wrong guess.** The first version judged a unary call by `UnaryServerInfo.FullMethod`. Generated handlers fill that with their own name, so every earlier call passed. The test showed it.

**The cost.** Cold reads and snapshots wait between the restarts of the source and the nodes. A catalog node that misses the upgrade keeps the others from starting afresh until it has it, as one that is down does.
No job starts on a worker between the package and the agent's restart; Slurm takes that for an outage.
