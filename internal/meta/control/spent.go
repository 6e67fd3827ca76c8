package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"farsnap/internal/meta/quorum"
	"farsnap/internal/rpc/pb"
)

// An ended name that the state has no room for is spent: only its hash stays, in one of its
// owner's shards. When the hashes are too many as well, the largest shards drop theirs and are full,
// which makes every name that falls there count as ended. So no name ever becomes free,
// the state is bounded, and whoever has used the most names bears the cost.
const (
	maxSpent    = 2_000_000
	spentShards = 256 // of each owner
)

// ownerOfKey tells a user's own names from those of their Slurm jobs, which would crowd them out.
func ownerOfKey(key string) string {
	if name, common := strings.CutPrefix(key, commonNamePrefix); common {
		uid, _ := pb.SplitName(name, 0)
		return fmt.Sprint(pb.SlurmPrefix, uid)
	}
	uid, _, _ := strings.Cut(strings.TrimPrefix(key, userNamePrefix), "/")
	return uid
}

// spentAs returns the hash of a name's key, and the key of its shard.
func spentAs(key string) (shard string, hash uint64) {
	sum := xxh3.HashString128(key)
	return fmt.Sprintf("%s%s/%d", spentPrefix, ownerOfKey(key), sum.Hi%spentShards), sum.Lo
}

func getSpent(tx *quorum.Tx, shard string) *pb.SpentNames {
	spent := &pb.SpentNames{}
	tx.Get(shard, spent)
	return spent
}

func isSpent(tx *quorum.Tx, key string) bool {
	shard, hash := spentAs(key)
	spent := getSpent(tx, shard)
	_, found := slices.BinarySearch(spent.Hashes, hash)
	return found || spent.Full
}

// addSpent may be called once for a shard in a transaction, which has room for only one large shard.
func addSpent(tx *quorum.Tx, shard string, more *pb.SpentNames) {
	had, all := getSpent(tx, shard), &pb.SpentNames{Full: true}
	if !had.Full && !more.GetFull() {
		all = &pb.SpentNames{Hashes: slices.Compact(slices.Sorted(slices.Values(slices.Concat(had.Hashes, more.GetHashes()))))}
	}
	if all.Full != had.Full || len(all.Hashes) != len(had.Hashes) {
		tx.Put(shard, all)
		markUnwitnessed(tx, shard)
	}
}

// spend replaces ended names by their hashes. It is given the id that each key led to.
func (n *Node) spend(ctx context.Context, ids map[string]string) error {
	byShard := map[string][]string{}
	for key := range ids {
		shard, _ := spentAs(key)
		byShard[shard] = append(byShard[shard], key)
	}
	for shard, all := range byShard {
		for keys := range slices.Chunk(all, batch) {
			err := n.member.Do(ctx, func(tx *quorum.Tx) error {
				more := &pb.SpentNames{}
				for _, key := range keys {
					if idAt(tx, key) == ids[key] { // or else it has started afresh since
						_, hash := spentAs(key)
						more.Hashes = append(more.Hashes, hash)
						putNamed(tx, key, nil)
					}
				}
				addSpent(tx, shard, more)
				return nil
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// trimSpent keeps the hashes to a limit.
func (n *Node) trimSpent(ctx context.Context, limit int) error {
	type shard struct {
		key  string
		size int
	}
	var shards []shard
	var total int
	err := n.member.Do(ctx, func(tx *quorum.Tx) error {
		shards, total = nil, 0
		for key, spent := range quorum.List[pb.SpentNames](tx, spentPrefix) {
			shards, total = append(shards, shard{spentPrefix + key, len(spent.Hashes)}), total+len(spent.Hashes)
		}
		return nil
	})
	if err != nil {
		return err
	}
	slices.SortFunc(shards, func(a, b shard) int { return cmp.Compare(b.size, a.size) })
	count := 0
	for ; total > limit; count++ {
		total -= shards[count].size
	}
	return inBatches(ctx, n, shards[:count], func(tx *quorum.Tx, s shard) { addSpent(tx, s.key, &pb.SpentNames{Full: true}) })
}

// takeInSpent adds a store's spent names to the state's.
func (n *Node) takeInSpent(ctx context.Context, shards map[string]*pb.SpentNames) error {
	for key, spent := range shards {
		if !strings.HasPrefix(key, spentPrefix) || len(key) > maxNameKeyBytes || len(spent.GetHashes()) > 4*maxSpent/spentShards {
			continue // No state has had such a shard.
		}
		if err := n.member.Do(ctx, func(tx *quorum.Tx) error { addSpent(tx, key, spent); return nil }); err != nil {
			return err
		}
	}
	return nil
}
