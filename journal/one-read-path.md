# One read path, and the formats that follow from it

**This is the design as it was agreed; `reader/view/bring.go` has it as built.** Fills still begin no flights, and a pack comes by `bringPack`, since a follower doesn't know its blocks. Its figures come from the studies of c593eaaa and from the entries that it names.

## The problem

Faster starts, workers' disks and pooled disks all change how bytes reach a view. Today there are three ways in, each with its own bookkeeping:

| Way | Begins flights | Reaches memory by |
|---|---|---|
| A waited read, or read-ahead (`View.fly`) | Yes | `View.keep` |
| A fill (`batcher.send`) | No: it calls `Site.Read` itself | `View.keep` |
| A feed (`View.takePack`) | For a file's segments | A chunk for the whole pack |

A disk that was added to each would be written in three places, and a returning worker's fills and feeds would fetch what it already has.

## Options

| Option | Verdict |
|---|---|
| A disk inside `blockCache` | Hides a wait for a disk behind a call that must never wait, and keeps each byte in memory three times |
| Wrappers around `site.Site`, as restic wraps a backend | They would pass frames. A disk of frames must unpack 256 KiB for a read of 4 KiB, at 0.55 to 1.6 CPU-s/GB, and the target for the whole read is 1.4 |
| Passthrough, or sparse files that fanotify fills | A quarter of the CPU, but a damaged file gave wrong bytes, and a dead listener zeros |
| **Two questions: what does this machine have, and who can bring the rest** | Chosen |

## The design

```go
// copyLocal never waits for another machine. It gives checked bytes of any part of a block.
func (h *Host) copyLocal(id block.ID, skip int, into []byte) bool {
	return h.memory.copy(id, skip, into) || h.disk.copy(id, skip, into)
}

// bring is the only way in. Reads, read-ahead, fills and feeds differ in the want and the suppliers alone.
func (v *View) bring(ctx context.Context, w want, ids []block.ID, from ...supplier) error {
	ids = v.host.claim(w, ids) // leaves out what is local or on its way
	defer v.host.release(w, ids)
	for _, s := range from { // a feed, the block's home among the pin's workers, the stores
		ids = s.supply(ctx, w, ids, v.host.land)
	}
	...
}
```

- `land` is the one place that keeps a checked frame: in memory, and behind that on the disk. It drops a disk's write when its queue is full.
- Only the stores' answer can fail a read. Any other supplier's trouble passes the blocks to the next.
- A waited read never waits long for a less urgent flight. That is why fills begin none today, so a flight will have its class.
- A pack is skipped if the machine has all of its blocks. A follower knows only their marks, so it needs each segment's block ids, which it asks for only if it has a disk.
- A runner is no supplier. It makes plain calls for names and blocks that `copyLocal` can already answer, so it can't make a read wrong.

| Package | Job |
|---|---|
| `reader/view` | Names, `bring`, and carrying out what `reader/prefetch` decides |
| `reader/memory` | Frames and packs in reused buffers, and unpacking |
| `reader/disk` | Unpacked blocks in large files |
| `reader/pool` | A block's home among a pin's workers |
| `worker/runner` | The process that goes ahead of a job |

`bring` and `land` come first, in a change that alters no behaviour. The others can then be built side by side.

## Formats

A release gives each format one new version at most, so these changes must share theirs.

| Format | Changes |
|---|---|
| Protocol | Machines and racks in placement; groups; checked parts of blocks; "busy, wait"; changes to pins in place of whole lists; a store's signature for each block; content hashes |
| Reading lists | Each file's directory and name, and the failed lookups. An old list is read as one without names |
| Store | Several disks, each with its index; digests of groups; one budget for evacuated, kept and protected blocks |
| Control state | Unclaimed pins, a lifetime and several subtrees for a pin, rules of `keep`, at most five witnesses |
| Source | Its second place; the term of the machine that takes snapshots |
| A worker's disk (new) | Keyed by the source's identity and the block's id, with an XXH3 for each 32 KiB that is seeded with both and the offset |
| Frames, catalog, transfer | None. A content hash travels beside a frame, so that stored frames stay as they are |

## What to measure first

The three targets have three different limits, so no one change serves them all.

| Target | Limit | Lever |
|---|---|---|
| 5 mounts | 64,000 requests in turn | The runner: 4.4 s to 0.9 in the prototype |
| 60 mounts | Cores: 5.7 s a mount, against a floor of 2.85 | Ready packs in a cheap codec, and reused memory |
| The storm | Workers' networks, and phases that don't overlap ([storm.md](storm.md)) | Fewer bytes, earlier listings, and jobs that finish in turn |

The last two pull against each other, since LZ4 adds 13% to the bytes. Compressing a pack as one stream, with a long window, is untried. It may be credited only with what it gives on real files.
