package serve

import (
	"errors"
	"sync"

	"farsnap/internal/base/lru"
	"farsnap/internal/model/access"
	"farsnap/internal/model/tree"
	"farsnap/internal/source/driver"
	"farsnap/internal/source/sent"
)

// The originals of a few environments are remembered, at about 200 bytes each.
const originalShards, originalsPerShard = 16, 1 << 13

// originals spares all but one of a file's copies its look-up.
type originals [originalShards]struct {
	sync.Mutex
	known *lru.Cache[originalKey, original]
}

type originalKey struct {
	snapshot tree.Version
	stub     tree.Stub
}

// original is what a snapshot says of a file that has been sent.
type original struct {
	audience access.Audience
	gone     bool
}

// StillMatch reports whether a block that was sent may stand in for another, by the permissions of the newest snapshot.
func (f *Files) StillMatch(first, other sent.Block) bool {
	now, err := f.originalIn(f.Holds().Snapshots.Newest(), first.ID.Stub)
	if now.gone { // It may have been closed before it went, so only its owner may guess at it.
		return first.Audience.Owner == other.Audience.Owner && !other.Audience.Shared
	}
	return err == nil && now.audience.Matches(other.Audience)
}

func (f *Files) originalIn(snapshot tree.Snapshot, stub tree.Stub) (original, error) {
	key, shard := originalKey{snapshot.Version(), stub}, &f.originals[stub.Ino%originalShards]
	shard.Lock()
	if shard.known == nil {
		shard.known = lru.New[originalKey, original](originalsPerShard)
	}
	o, known := shard.known.Get(key)
	shard.Unlock()
	if known {
		return o, nil
	}
	err := f.Index.Find(snapshot, stub, func(_ tree.Link, ref driver.Ref) error {
		o.audience = ref.Audience
		return nil
	})
	if o.gone = errors.Is(err, ErrOtherVersion); err != nil && !o.gone {
		return o, err
	}
	shard.Lock()
	defer shard.Unlock()
	shard.known.Add(key, o)
	return o, nil
}
