# The parts of a store, and the direction of imports

`Store` had 146 methods, and 2,800 lines of evacuation, repair and rechecks could touch any field of the path of a read. Several redesigns were due in it at once.

A script listed, for each field and method, which groups of files used it. The background work needed only three things of the path of a read: to obtain blocks, to put frames, and to know which
fetches no store has denied. Those are the interface `hydrator`. It also looks at five counters. Each job is now a type with its own state: `evacuation`, `repair`, `auditor`, `reclaimer`, `copier` and `lossWatch`.
They share `commons`, which has the disks, the connections and the roster.

| Rejected | Why |
|---|---|
| A package for each | `evacuation` and `repair` call each other: a retirement hands over labels, and a repair of labels waits for regrouping. The roster, the layout and the tests' rig would all have had to be exported |
| Types that embed `*Store` | It would have moved the methods, and hidden nothing |

Eight imports pointed upward. `site` and `feed` moved from `reader` to `rpc`, since stores and catalog nodes use them too. `daemon` moved to `admin`, and a daemon's end of `verify` to `catalog/audit`. `depguard` now refuses a new one.

**Seen on the way.** `TestALossIsReportedThoughTheSourceIsSlowToConfirmIt` and `TestAFullStoreMakesRoomForKeptBlocksFromAnother` ran out of time once, under `-race` without the setting of `GORACE` that `scripts/test` makes, at a load of over 100. With it they passed.
