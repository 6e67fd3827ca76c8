package directory

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/google/uuid"

	"farsnap/internal/source/driver"
)

// A snapshot's gaps and ways depend on the release, the config, and who may enter the folder of snapshots. A site
// may make no other for a long time, so the driver adopts the last one again if it was adopted under other rules.

// UseExclusions takes source.exclude_nested, before the first Take.
func (d *Driver) UseExclusions(patterns []string) { d.excluded = patterns }

// rules describes those in force. It is empty while the folder can't be looked at.
func (d *Driver) rules() string {
	rules := fmt.Sprintf("%t %q", d.config.IgnoreFolderMode, d.excluded)
	ways, err := driver.WaysInto(d.pattern.base())
	if err != nil {
		return ""
	} else if len(ways) > 0 {
		rules += fmt.Sprintf(" %.8x", sha256.Sum256([]byte(ways.Encode())))
	}
	return rules
}

// Outdated implements driver.Reholder.
func (d *Driver) Outdated() bool {
	rules := d.rules()
	if rules == "" || rules == d.rulesTried {
		return false
	}
	h, known := d.last()
	return known && h.Rules != rules
}

// last returns the newest hold that is here, or that is gone and may still be the head. It is unknown while
// its file system may be unmounted, since the folder that shows is then another.
func (d *Driver) last() (_ hold, known bool) {
	for _, h := range slices.Backward(d.state.get().Holds) {
		if !h.Ready {
			continue
		}
		if err := d.check(&h); !errors.Is(err, driver.ErrGone) {
			return h, err == nil || errors.Is(err, errUnproven)
		} else if d.isListed(&h) {
			return h, true
		}
	}
	return hold{}, false
}

// isListed reports whether the source's catalog has a snapshot.
func (d *Driver) isListed(h *hold) bool {
	if d.catalog == nil {
		return false
	}
	listing, err := d.catalog(h.UUID)
	if err == nil {
		listing.Close()
	}
	return err == nil
}

// mustRepeat reports whether a round that ended with err has left the last snapshot under other rules.
func (r *round) mustRepeat(err error) bool {
	var refusal *driver.RefusalError
	if !errors.Is(err, driver.ErrNothingNew) && !errors.Is(err, driver.ErrOlder) && !errors.As(err, &refusal) {
		return false
	}
	h, _ := r.last()
	return string(h.Path) == string(r.state.get().Newest) && !h.Age.Before(r.guard) && r.manifests.check(&h) == nil && r.Outdated()
}

// repeat adopts the last snapshot again from its manifest, since one that has been altered or deleted can't be walked again.
// Its tree stays as it was, and its altered files go on giving errors.
func (r *round) repeat(ctx context.Context, last hold) (*hold, error) {
	d := r.Driver
	if err := r.sweepGone(ctx, &last, string(last.Path)); err != nil {
		return nil, err
	}
	current, err := d.find(last.UUID)
	if err != nil {
		return nil, err
	}
	h := *current
	h.Manifest, h.Taken, h.Made, h.Rules, h.Sealed = uuid.New(), time.Now().UTC(), last.snapshot().Made, d.rules(), true
	copy(h.UUID[placeBytes+digestBytes:], h.Manifest[placeBytes+digestBytes:])
	if err = d.findGapsAgain(ctx, &last, &h); err == nil {
		err = d.manifests.copy(ctx, &last, &h)
	}
	if err != nil {
		d.manifests.delete(&h)
		return nil, err
	}
	return &h, d.state.update(func(s *state) { s.Holds = append(s.Holds, h) })
}
