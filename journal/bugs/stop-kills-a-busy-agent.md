# `agent --stop` kills a sound agent that needs over 5 s to end many mounts, so reads come back short and the pins stay

**Found by** the tester of the clients. With 200 mounts, `dd` copied 12 KiB of 4 MiB and exited with 0, as did `agent --stop`. With 256 idle mounts on three cores and nothing else, all their pins stayed too.

**Promise.** Reads are cut short only at the stop of a dead or stuck agent. An unnamed pin ends with its view.

**Cause.** Each mount's `Drain` in `internal/worker/fusefs/drain.go` looks twice at every descriptor of the machine before it drops a page. `stopProcess` in `internal/worker/agent/stop.go` counts only the dropping as progress, and says nothing of its kill.

**Script.** `e2e/bugs/reads/stop-kills-a-busy-agent.sh`.

**Fix.** A stop looks at the machine's descriptors once. It drains four views at a time, and each one that ends counts as progress. If the agent is killed all the same, the command says so, and [drains the rest itself](damaged-view-record-cuts-a-read-short.md).

**Test.** `TestAMountThatLosesItsAgentsFilesCutsNoReadShort`. Only the script has many views.

**Cost.** Nothing.
