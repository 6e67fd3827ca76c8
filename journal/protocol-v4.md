# One protocol at a time

[v3](protocol-v3.md) also served workers of v2, so that a running job outlasted an upgrade. That needed every service under two names, a test of the caller's role, a list of pins that
was never called complete, and stores hidden behind port 0. And it bound every later change: an old agent had to make sense of all that a new store sent.

v4 changes what workers get. Packs use LZ4, which an earlier agent can't unpack. So no earlier protocol is served, and that code is deleted. `status` names each refused caller, as before.

**The cost.** Jobs must end before an upgrade that changes the protocol. Pins, hydrated data and layers stay, and the new agent takes over the old one's mounts.

`doctor` alone still speaks to earlier catalog nodes, for the list of stores, since it is run before the upgrade.

## Tests that changed with it

| Test | Before | Now |
|---|---|---|
| `TestOnlyWorkersMaySpeakTheEarlierProtocol` | Workers are served, and nodes refused | `TestNobodyMaySpeakTheEarlierProtocol` |
| `upgrade/missed-store-hangs-a-missed-worker` | The old agent reads round the old store | `status` names the old agent. Restarted, it reads round the old store |
| `upgrade/full-stores-regroup`, `upgrade/stripes-strand-evacuated-blocks`, `upgrade/copies-on-one-machine-move-apart` | The mount stays on the old agent | The new agent takes it over. The checks are the same |
| `operator/old-agent-ignores-claim` | Its set-up waited for a `status` without problems | It waits for a snapshot to be applied, since `status` names the old agent |
| `upgrade/jobs-wait-between-the-steps` | Jobs of ca881442 wait, and succeed | Mounts of e58bbfc4 are never wrong between the steps, and read whole after them |
| `upgrade/all-releases-upgrade-whole` | A job reads under the old agent, and a writable one succeeds | It reads under the new agent. The writable one may fail, but all its writes reach `DIR`. It covers e58bbfc4 too |
| `source-machines/restored-taker-empties-an-unupgraded-reader` | The taker hands over to a reader of cbeea918 | That reader is refused, and then upgraded. Its pin must still read |
