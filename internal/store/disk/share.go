package disk

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"farsnap/internal/model/block"
	"farsnap/internal/model/share"
)

// labelFactor is how often a label's bytes are on the disk: in its file, in its copy in the index, and as keys.
const labelFactor = 3

var (
	// ErrDiskShare reports that more evacuated frames would pass their share.
	ErrDiskShare = errors.New("evacuated data would pass its share of the capacity")
	// ErrUserShare reports that they would fit, but leave too little for other users.
	ErrUserShare = errors.New("one user's evacuated data would pass their share")
)

func (d *Disk) evacuatedLimit() int64 { return d.opts.Capacity / 100 * evacuatedPercent }

// usableShare is the share of the room that the file system leaves. Only further copies of what is evacuated may pass it.
func (d *Disk) usableShare() int64 { return d.space.usable() / 100 * evacuatedPercent }

// ShareSpent reports whether a new evacuation can keep nothing here.
func (d *Disk) ShareSpent() bool { return d.claims.charged() >= d.usableShare() }

// shares returns what is left of the disk's share, and of the part of it that the claim's user may take.
func (d *Disk) shares(claim Claim, terms Terms) (free, forUser int64, err error) {
	if terms.PastUserShare {
		free = d.evacuatedLimit() - d.claims.charged()
		return free, free, nil
	}
	var own int64
	err = d.view(func(x *index) error { own = x.number(userKey(claim.hash())); return nil })
	own, free = own+labelFactor*d.claims.fileBytesOf(claim), d.usableShare()-d.claims.charged()
	return free, share.Of(own+free) - own, err
}

func (d *Disk) roomFor(claim Claim, terms Terms) (int64, error) {
	free, forUser, err := d.shares(claim, terms)
	return min(free, forUser), err
}

// evacuatedCost is the room that an evacuated frame takes, with its rows in the table and the index.
func evacuatedCost(frameLength uint32) int64 { return int64(frameLength) + 128 }

// recost counts in full the labelled echoes that whole frames have replaced, as in a repair. Eviction would otherwise look for room among them for ever.
func (d *Disk) recost(residents []resident) {
	for _, r := range residents {
		if r.to != evacuated || r.at.length <= block.EchoSize || !mayEcho(r.id) {
			continue
		}
		d.edit(func(x *index) {
			x.write(func(b *pebble.Batch) {
				growth, totals := int64(r.at.length-block.EchoSize), map[string]bool{}
				x.scanEach(claimPrefix, []block.ID{r.id}, func(_ int, hash, counted []byte) {
					if len(counted) == 4 && binary.BigEndian.Uint32(counted) == block.EchoSize {
						_ = b.Set(claimKey(r.id, hash), binary.BigEndian.AppendUint32(nil, r.at.length), nil)
						totals[string(userKey(hash))], totals[string(labelledBytesKey)] = true, true
					}
				})
				for key := range totals {
					_ = b.Set([]byte(key), binary.AppendVarint(nil, x.number([]byte(key))+growth), nil)
				}
			})
			if total := x.number([]byte{labelledBytesKey}); x.err() == nil {
				d.claims.bytes.Store(total)
			}
		})
	}
}
