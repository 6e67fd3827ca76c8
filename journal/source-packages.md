# The source's packages

## The problem

`source.daemon` had 255 methods in 7,300 lines, all over one lock, and a driver had 17 optional interfaces. A read couldn't be served without the catalog and the ledger,
and a rule of retention couldn't be tested without a daemon.

## The split

| Package | Has | Knows nothing of |
|---|---|---|
| `serve` | Stubs to bytes, and what is loss and what doubt | The catalog and the ledger. It takes an `Index`, a `driver.Opener` and `Holds` |
| `publish` | Folding a snapshot, with its ways and gaps; the guard against going back | Destinations |
| `retain` | Why each hold stays, rescues, the budget | Locks and drivers. `State` and `Budget` are values, and only `Meter` changes |
| `recovery` | Comparing two histories; borrowing trees | Who is calling |
| `ledger`, `catalogcopy` | What is on disk, and in the second place | When it is due |
| `console` | The verbs' client | The daemon, which `status` therefore no longer imports |

A driver implements `Driver`, embedding `Defaults` for what it has no use for. Four extras are left. `Witness` and `Reholder` are the two ways in which holds outlast `source.dir`, and each took in the
interfaces that only its drivers had. `WayKeeper` and `Rechecker` are ZFS's. `tree.File` replaced `driver.File` in the catalog.

## What stays together

The daemon still has 183 methods in 4,300 lines: answering `Sync`, the round, and the doubts after a loss. Those must change in one step, since a hold loses the reason "head" as it gains "pinned".
Packages with locks of their own would have opened windows between them, so the new ones are either pure, or lock only what nobody else reads. `catalogcopy` borrows the daemon's monitor for that reason.
The rest would shrink only with fewer cases of recovery.

The synthetic driver now passes through the code for ways and gaps, as the real ones do. Nothing else was meant to change, and no test's assertions did.
