package directory

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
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

// Outdated implements driver.Repeater.
func (d *Driver) Outdated() bool {
	h, rules := d.state.get().newestHold(), d.rules()
	return rules != "" && rules != d.rulesTried && h.Ready && h.Rules != rules && d.check(&h) == nil
}

// mustRepeat reports whether a round that ended with err has left the last snapshot under other rules.
func (r *round) mustRepeat(err error) bool {
	var refusal *driver.RefusalError
	if !errors.Is(err, driver.ErrNothingNew) && !errors.Is(err, driver.ErrOlder) && !errors.As(err, &refusal) {
		return false
	}
	s := r.state.get()
	h := s.newestHold()
	return string(h.Path) == string(s.Newest) && !h.Age.Before(r.guard) && r.manifests.check(&h) == nil && r.Outdated()
}

// repeat adopts the last snapshot again from its manifest, since one that has been altered can't be walked again.
// Its tree stays as it was, and its altered files go on giving errors.
func (d *Driver) repeat(ctx context.Context) (*hold, error) {
	last := d.state.get().newestHold()
	h := last
	h.Manifest, h.Taken, h.Made, h.Rules, h.Sealed = uuid.New(), time.Now().UTC(), last.snapshot().Made, d.rules(), true
	copy(h.UUID[placeBytes+digestBytes:], h.Manifest[placeBytes+digestBytes:])
	if err := d.manifests.copy(ctx, &last, &h); err != nil {
		d.manifests.delete(&h)
		return nil, err
	}
	return &h, d.state.update(func(s *state) { s.Holds = append(s.Holds, h) })
}
