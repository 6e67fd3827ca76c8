# One plan for each subtree

**Problem.** Each front listed, ordered and fetched its whole region, and a slow start made more fronts. In [the last storm](where-the-time-goes-with-loaders.md) views asked for 17 GB of a region
of 1.4. With Similar, 191 views filled 27 environments. Each fill had up to 3,600 calls waiting at the stores, and none was ever cancelled.

## The design

A catalog node keeps a plan for each subtree and snapshot that views ask for (`meta/plans`). It lists the subtree once, and has the stores hydrate each block once, on their credits.
The view sends what its job has opened, pays, and takes into memory what has landed.

| Question | Chosen | Not chosen, and why. None of these was built |
|---|---|---|
| Where | The catalog node that the directory's number picks. It has the tree, and calls to it already fail over | The lists' home: thirty plans on one node. A store: it would list over the network, on the cores that Similar fills |
| State | Memory. Askers renew a lease of 10 s, and join again at the next node, where what has landed costs no budget | etcd: a write for a hint |
| Who pays | An asker's call carries a grant from its budget, and buys the next four batches in its job's name. So there is no scheduler, and no account at the site | The first asker alone: a lone view's budget is under half of an environment |
| Audience | One listing for all, with its distinct permissions. Users who pass the same ones share an order, and all orders share the record of what has been asked for | A plan for each user: 300 listings of one environment |
| Who decides | The view, as before: the price depends on its own budget and waits | Summing all views' misses at the site: a call for each miss, and a front already counts its followers |

A plan takes nothing from a view but its evidence, so "all that a job may read in a subtree" is one more kind of wish. It will need a listing that streams, since this one stops at 48 MiB.

## What we got wrong

**1. Batches don't land in order.** The first version told askers of whole batches, in the plan's order. On full cores the 53 batches of an environment ended in any order, and half of them in the last 4 s of 25.
So the front took most of its region only after the link had finished. Stores now name look-ahead's blocks as they land, and the front's last batch comes with the plan's.
That also keeps hydrated blocks from waiting behind the cold ones of their batch.

**2. One plan doesn't mean one taker.** With five mounts on full cores, all five became fronts, two seconds apart, and each took the region from the stores: 6.9 GB. A front now says that it waits for
a plan which is advancing, and its user gets no rival of the same manner meanwhile. In the next run there was one front, which took 1.4 GB, and the others followed its list. That run also had less load beside it.
A front that is overtaken stops taking, with four batches under way at most.

**3. A plan for every fill.** Ten mounts with Similar, whose caches were smaller than the region, made 195 plans. Most were refills of hydrated files, which bring nothing into the stores.
Only a fill that a wait for the source has helped to earn now asks for a plan. Any other is taken from what the stores have, by the view's own listing, as all are without look-ahead.

**4. `status` showed sizes to everybody.** They are exact sums, and gave away the size of a file in a closed directory. Now only root and a sole user see them.

**5. One hard link kept a plan from ending.** Its block was in the order twice and landed once, so the askers waited for good, and made no other fill there. An order now has each block once.

## Figures

Real mounts on five cores of a machine with a load of 180 to 250, with 5M files, seed 7 and no diff. The cores were full, so trust the bytes. The runs were in turn, and no answer was wrong.
The new program has the round's other changes too, such as loaders and batched copies. So the times and the stores' CPU aren't the plans' alone.

| | Program | Job p99, s | Asked for by look-ahead, GB | Taken into views' memory, GB | Stores' CPU-s |
|---|---|---|---|---|---|
| 5 mounts, a region of 1.4 GB | e58bbfc4 | 21.2, 17.7 | 6.4, 4.6 | 6.5, 4.7 | 43, 36 |
| | 06d2636e | 14.2, 15.3 | **1.4, 1.4** | **1.4, 1.4** | 19, 23 |
| 10 mounts | 06d2636e | 29.0 | 1.6 | 1.4 | 30 |
| 10 mounts with Similar: two environments, and some random reads of data | e58bbfc4 | 72.0 | 19 | 15 | 156 |
| | 06d2636e | 54.2 | 8.0 | 12 | 97 |

So Similar takes 1.9 times the plain burst here, where the target is 1.5. Its caches of 768 MiB were smaller than a region. One earlier run of 15 mounts, with caches of 384 MiB and before
points 3 and 5, took 163 s against 100 s at e3976d12, and at e58bbfc4 five workers timed out. It wasn't repeated.

The plans by themselves, before the rule on rivals, with 5 mounts and a region of 0.7 GB: 1.3 GB were asked for against 3.9 at e3976d12, and views took 3.5 GB with both.

In the simulator, with 185 workers on their own machines and a link of 300 MB/s, three fronts share one plan, and the first worker has the shared files at 4.3 s. None of this has run on separate machines.

## What stands in the way

- **A front can't begin until its region has nearly landed.** It had opened 519 of its 20,000 files when the fill ended, since nobody knows its order and each miss is a round trip. So the first worker needs the link's time for the region, and then its own pass.
- **The steps before the fill are no longer the gap.** From the first open: the site's listing is done at 160 ms, during the misses that earn it; the third miss ends at 257; the first batches leave at 304.
  So fetching while the listing streams would gain nothing here, and the rule that leaves out foreign files needs the whole listing.
- **Jobs with parallel readers still make several fronts.** Eight threads stray from a list so soon that nothing refuses them. All five views of one such job took the region, though the stores fetched it once.
- **A late front may buy small plans inside a large one**, on another node. The stores merge those fetches.

## `warm`, `keep` and queued inputs

They keep their own loops. A plan is a hint about one subtree, and may drop an error. `warm` takes lists of millions of paths through layers and nested views, and accounts for each byte.
`keep` places and marks two copies of each block, for a set that follows the head. Each has one runner already, and `warm` is on the stores' credits, so a plan would merge nothing.

## Tests

`sim.TestAFillHasOnlySoManyBatchesOut` went with the views' fills. `plans.TestAPlanEndsWithItsLastAsker` has that bound now.
