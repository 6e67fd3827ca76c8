# Deciding what to evacuate

## How many snapshots

The design study found that per-snapshot exclusive bytes undercount (30 MB against 80), because data
that two holds share is in neither's figure. Choosing enough old snapshots to cover the excess by
those figures would evacuate far too many. So the source names all of its pinned holds while it is
over budget, the destination evacuates only the oldest, and the source measures again before it names
any more. Figures from before a release are never acted on.

That still took one pin too many in `TestEvacuationStopsAtTheBudget`, under the race detector. The
oldest hold failed once, the evacuator went on to the next two, and they freed little because the
oldest shared their data. A hold is now passed over only after it has failed four times.

## A head that moves

An evacuation may take hours, and a hold can move only to the current head. Starting again for each
new head would never end, so each pass covers only the changes since the head of the pass before.
The failure above showed that this needs those heads' trees, which reclaiming had dropped. They now
stay on the leader while an evacuation runs.

## Stores that are full

The stores fetch a batch before they know whether it fits their share. With batches of 8,192 blocks a
refusal took over 90 s under the race detector, and up to a gigabyte would be pulled for each attempt.
Batches now start at 64 blocks and double.

## The cost that remains

Each evacuated subtree takes its own pass over the files that changed between two heads, with a walk
up the tree for each. 300 jobs on 100 snapshots of a tiny tree kept up (123 s for the whole run of 200
snapshots, on a loaded machine). 300 jobs and a million overwrites in one interval would be 300
million such walks; that wasn't run. Walking each slice against the set of changed stubs would be
cheaper there.
