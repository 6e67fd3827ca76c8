# Catalog nodes with old or empty disks

## The problem

The design study found two failures of etcd 3.7 with a member whose disk has gone back in time. With the
leader alive, the member panics. Without: A and B commit while C is down, A stops, B returns old or empty, C
returns, and a linearizable read gives the old head. A node can't tell that its disk is old, so every restart
is suspect.

## Options

Only the third was built. The first two were dropped after reading etcd's source, so there are no figures for them.

1. **Check, then restart in place.** Compare the log with the leader's progress, and resume if it isn't behind.
   That misses a forgotten vote. After a full stop it also needs a way to keep two stale members from electing
   each other before the best one is up. Empty disks need a second mechanism, and first set-up a third.
2. **`ForceNewCluster` on the best disk.** It drops the entries past the member's own commit index, which may
   have been committed without its knowing. It keeps the cluster id, and edits the only good copy in place.
3. **Never restart a member.** Join a live majority as a new learner; or, when all nodes answer that they are
   stopped, replay the best log into a map and found a new cluster from it. Two steps cover first set-up,
   restarts, lost disks and adding nodes. The old directory is only read, and counts until the new one is whole.

The third reads etcd's log and database itself (about 150 lines), which ties it to their formats, and every
restart copies the state, which is small. In exchange no restart path of etcd's ever runs, and damage is met in our
code, where it can count as an empty disk instead of ending the process.

Any safe option pays this: after a majority has restarted, all nodes must answer, or the operator must give
the missing ones up.

## Evidence

On a shared 32-core machine.

- With the rule weakened on purpose to "a majority answers", the test of the study's schedule gets head 1 after 2
  was confirmed, with an old disk and with an empty one. With the rule as it is, the nodes stay unavailable until A returns.
- `TestRandomFaults` (kills, pauses, an old or wiped disk, more kills during recovery) passed 40 rounds on each of six
  seeds, four with three nodes and two with five, while the machine's load average rose to 600. 12,411 jobs got pins;
  none got an older head than had been shown, and no confirmed pin or unpin was lost.
- A lone founder waited up to 1.4 s for its own election timer. With raft's hand-over message sent to itself, a test that
  founds a cluster and writes to it takes 0.06 s.
- 16 busy loops and two `dd conv=fsync` writers on the same two cores as three nodes, for 40 s: no change of leader,
  and 726 pins with a median of 17 ms and a worst of 161 ms. The election timeout is 1.5 s; no other was measured.
- Flipping bits of a small database one at a time: with a checksum on each value, 30 of 8,484 flips still gave a wrong
  state, mostly a deleted key that came back because its tombstone's key had changed. Checking that the history is
  unbroken left 2 of 8,468. Those drop the last records, which the checks can't see. Such a disk loses writes only if it
  also ranks first after a full stop.

## Fewer voters than seats

A node that rejoins loses its vote until it has caught up, and for good if it dies meanwhile. With two of five in that
state etcd has three voters, and confirms on two disks. `TestTwoOfFiveNodesConfirmNothing` got a pin from two running nodes
of five. Losing those two disks would have lost it, and the founding would not even have counted as shorthanded. Three nodes
never had the gap: two voters need both.

| Way | Verdict |
|---|---|
| Refuse calls while there are too few voters | Two nodes that fail as they join, as on full disks, would stop all new jobs |
| Let one node rejoin at a time | One that dies as a learner keeps the other out |
| Ask the voters whether they have logged it, until a majority of the seats has | Chosen, and the only one built. It costs a round of calls after each change of voters, and on every call while they are too few |

etcd allows a fixed number of learners, and eight that had died under different names kept every other node out
(`TestDeadLearnersKeepNobodyOut`). That lost nothing, but needed all nodes stopped to end it. The leader now removes all learners when it is full.

## Wrong guesses

- A learner never calls an election, so it never notices that its leader has died. One that was catching up held
  back the next founding until its own time limit. The random test found it; a learner now asks its leader.
- Waiting for etcd's "ready" cost 8 s whenever the member's first proposal was dropped. Two linearizable reads replace it.
- Matching a silent listed address by name matched any other nameless one, so two of three nodes could set a site up.
- gRPC's `ResetConnectBackoff` races with a connection's first dial. A short fixed backoff replaces it.
