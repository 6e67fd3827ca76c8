# Noticing a restore of all catalog nodes

This was the first scheme. [head-without-witnesses.md](head-without-witnesses.md) has the one that replaced it.

## The problem

Run a job on snapshot 2 to its end, cut the link, and restore the catalog nodes to snapshot 1: the next job got snapshot 1. Only the
source and agents with a view were asked, each for five seconds. A named pin without a view, such as a queued job's, was lost outright,
and its name gave a newer tree. `TestAnyOneWitnessShowsARestore` and `TestStoresHandBackALostPin` fail at 0640bcf in every case.

No disk can show that it is the latest, so someone else must know. A timeout can't replace hearing from them.

## Who is waited for

| Witness | Verdict |
|---|---|
| The source | A plain restart must start jobs with the link cut. Its acknowledged head also lags the true one by a round trip; its offer doesn't |
| Agents | There may be 10,000, and any may be gone for good. They get five seconds. An idle one now calls, once an epoch |
| All stores | One dead store of 256 would stop every job after a restart |
| Most stores | Chosen. A head is written to most, so the two sets meet. Any single store that knows more still stops new pins |

With two stores, "most" is both. The source breaks that tie once the head has reached its offer, so one dead store stops jobs only
if the link is cut too.

## When the stores are told

None of the first three was built.

| Way | Verdict |
|---|---|
| Before each pin is granted | Exact, but puts a store's `fsync`, which competes with hydration, into every job's start |
| After a head is published, with pins waiting for that | The same cost, for a burst that meets a new head |
| Before a head is published, with nothing in the state | A crash in between looks like a restore, and with the link cut it would stop jobs |
| The state first names the next head, then the stores hear, then it moves | Chosen. Any leader finishes it. It costs replication one more commit and one round of syncs |

Pins go to the stores after they are granted, whole, and at 20 MiB/s to all together. Each store waits a random share of a round, so the
first has a change within milliseconds whatever their number. Deltas would save bytes, and need a second path for a store that missed one.

What is left: pins granted in the last moment before all catalog nodes die, whose agents are silent too; a head published while most
stores were down, if exactly those answer after the restore; and stores restored together with the catalog nodes. A pin that was both made
and ended since the backup leaves its name free.

## Evacuated pins

A pin that came back pointed at its own snapshot, long released, so it never fell due again and lost each file that was overwritten
afterwards. Copying holds to the witnesses would not have been enough: a backup has pins with stale holds too, and so may a copy.

So the source asks for any needed snapshot that it lacks to be evacuated again, and meanwhile keeps the next one that it has. That needs no
record of where the pin had got to, and the stores have nearly all of the blocks. A hold that the source saw break is left alone. If such
a rescue finds blocks missing, the pin keeps its claim: a driver may only have lost sight of the snapshot, as with an automount.

Reading for this showed a second loss. Wiped catalog nodes whose link is cut look like a new site, with a complete and empty list of
pins, and the stores freed all evacuated data on that word. They now need a head too.

## Figures

The stores are in the catalog nodes' process, so these include their JSON and their syncs.

`BenchmarkWitnesses`, one run on a busy 32-core machine, with 256 stores and 9,000 pins: a new head took 0.9 s, and after a restore that
had lost every pin the first was joined again in 5.1 s, of which 5 are the wait for agents.

A pin's transaction reads one more key and waits for no store. `BenchmarkBurstOf1500` makes 300 pins from 1,500 calls. Four runs each in turn, on that machine:

| | A burst | CPU of ten bursts and their set-up |
|---|---|---|
| Before | 213 to 296 ms | 28 to 33 s |
| After, no store | 197 to 309 ms | 22 to 29 s |
| After, 16 stores | 193 to 431 ms | 23 to 37 s |

That is no difference that the machine can show; under heavier load all of them took up to 2.7 s. With 256 stores in the one process a burst
was slower in each of six runs, by 1.1 to 6 times. It hasn't been timed on a quiet machine, or with the stores elsewhere.

The price is paid after a restart of all catalog nodes: a pin without a name now waits the five seconds too, where the source's answer used
to end them. That answer was no proof, since the source may have been restored as well.

## Wrong guesses

- That every store's copy could be read after a restart. At the limits that is 256 copies of 2 MB, each checked pin by pin. They now give
  their revision first, and only a copy newer than the last is read.
- That the source could tell a broken hold from a released one by its ledger. It releases before the ledger is on disk, and the ledger may be restored too.
