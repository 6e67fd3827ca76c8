package directory

import (
	"crypto/sha256"
	"fmt"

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
