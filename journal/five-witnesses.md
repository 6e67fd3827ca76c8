# At most five stores are witnesses

It narrows [the rule that most stores must have a head or a name](head-without-witnesses.md).

## The problem

With 5 of 8 stores frozen, no snapshot was published and no new name started. Each change also went to every store.

## The choice

The voters could already change safely, by a record that half of the old and most of the new must have. So only the choosing is new (`control/voters.go`). The order is: well, another rack,
another machine, off the catalog nodes, voting already. If one of three or more racks would still have half, it gives up seats.

Every other store gets only the header, and only when that says something new.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Telling a brief copy from an empty state | It has no pages, and its header names other voters | A flag. A store of c593eaaa would drop it, and its copy would then end every pin after a restore |
| What a brief copy proves | The head, a restore, and who votes. It adds nothing to the lineage | Letting it vouch. With all witnesses wiped, a lost name would get a second tree |
| A dead witness | Replaced after 10 s, if another store is well | Never: two lost on different days would leave no slack. At once: each restart would move a whole copy |
| Three of five lost at once | Names wait, for them or for `retire --dead` | Choosing others. Nothing would tell a restored state of them |

**Wrong guess.** Most listed stores being intact vouched for a state that was wiped along with the source. Brief copies passed that test with every witness wiped. `TestBriefCopiesVouchForNoName` found it.

**What is weaker.** Images of the catalog nodes and all five witnesses, from after the last head, are no longer shown by another store. The source and the agents still show them.
A frozen witness is noticed only at the next change.

## Runs

`lab check` passed with 9 stores (lost machine, lost rack, cut rack, six stores killed, blackout, and the three restores; 94,542 calls), and with 3 (28,919).
`upgrade/many-stores-become-five-witnesses.sh` covers a site of c593eaaa.

The `rack` burst, with 25 mounts, 10 stores and 500,000 files on 3 cores, had no wrong answer. Its p99 was 7.1 and 16.0 s, and the plain burst's 15.4 and 10.1 s. That is noise, so **the target of 3 s is
yet to be measured**. The shared set crossed 1.001 and 1.020 times, most likely because some fresh blocks had no second copy yet. In `lab check`, which waits for those copies, all read again with the link cut.

## Second reading

By somebody who wrote none of it.

**Found and fixed.** With racks of 3, 1 and 1 stores there are three witnesses. A lost rack still counted as one of the three, so its witness was never replaced, and the loss of the other lone store
stopped names with most stores up. Only places that are up count now: `pins/lone-racks-witness-is-never-replaced.sh`. A new leader goes back to three for 10 s, until it too has found the store lost.

**Faults on real processes.** Sites of 7, 8 and 9 stores made and ended 4,300 names, while witnesses were killed and replaced, and 15 leaders killed or frozen. 29 times everything was killed, and the catalog
nodes were restored (14), wiped (9) or only restarted. The stale stores came back first, one at a time. The first answer never lacked a confirmed pin, had an ended one, or gave an older snapshot.

**Left.** While the leader takes in a large copy, `status` says that the witnesses don't answer. With 40,000 pins, names waited 20 s.
