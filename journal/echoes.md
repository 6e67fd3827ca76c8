# Versions that share blocks

## The problem

A block's name has its version, so each version was evacuated whole. Ten versions of a file of 50 MiB that grew by 1 KB each time cost the source 0.19 MB, and the stores 1,050 MB.
With echoes they take 107 MB, of which 105 are the two copies of one version. The link carries 53 MB either way.

## Options

| Option | Why not |
|---|---|
| Two index entries for one frame | The index is rebuilt from the segments, and a frame's checksum covers its ID. Eviction goes by a segment's rows, which name one block |
| Give unchanged ranges their old stub | The source would have to compare versions at each diff, and entries would list ranges |
| Count references to a frame | Another state to rebuild after a crash, on which data that exists nowhere else would depend |
| Echo only older versions, with the basis as an ordinary row | A range would then keep it for free. But lots travel side by side, so up to all ten would arrive before their elder. And repair could shed the basis first |
| **An echo is a small frame, and its label lists the basis** | |

Scans, digests, groups and eviction treat an echo as any frame. Only a read knows more: it takes the basis's frame, checks the hash of its contents, and seals it under the echo's ID.
Other stores get whole frames and make their own echoes, so each of the two copies stands alone.

## What could lose one

| Danger | Answer |
|---|---|
| The basis's own pin ends | Each label of an echo has keys of its own on the basis |
| All labels go, and the basis is reclaimed as dead while a pin reads the echo | We missed this at first. `Remove` now leaves a basis that has echoes, for eviction or the daily sweep |
| The basis becomes an echo | Only a block without a label or an echo does |
| Eviction takes the basis of an echo that a rule covers | The basis counts as covered too |
| The basis is stored again in another encoding | The hash is of the contents |
| `verify --contents` mends the basis | Its echoes get whole frames first |
| A rebuild finds a dead echo | A whole frame wins |
| A repair puts a whole frame under an echo's label | A label's rows may then disagree on the length, and totals that fell to zero would have unprotected everything. The index has the length that it counted, and eviction corrects it |

## When a basis goes

At first an echo stayed listed until it was read, so `estimate` and `warm` called a file hydrated that wasn't. Now whatever drops a block drops its echoes first.
A lost segment or a rebuild drops nothing, so the sweep for dangling entries looks for echoes without a basis too. Until it has run, `Has`, `Mark` and the holdings check each echo, and the store says that it is indexing.
While some segments aren't indexed, the echoes stay: their basis may be in one.

## Cost

A block of a file with other evacuated versions is read once more, with up to two others, and such labelling takes turns on a disk. A read of an echo unpacks its basis once.
One bad sector takes a block of all versions from that store, and repair brings them back as whole frames. An echo without a label or a rule goes with its basis, even if several jobs have read it.

The source still reads each version to compare it, 525 MB here.

## Stores that evict meanwhile

Ten versions of a growing file of 16 MiB need 17.5 MB of each store, yet in stores of 100 MB a share of 30 MB sometimes refused some pins. We guessed that a late copy replaced an echo.
It did, and now leaves one alone if that reads, but counting showed it in only one run of twenty. The usual cause was another: a block was evicted while it waited for its turn to be compared, came back for another call, and was labelled whole.
Seven runs of ten had 1 to 11 such blocks. One that can't be compared is now sought again, and ten runs had none.

A rebuilt index still prefers a whole frame that it finds beside an echo, and that then counts in full.
