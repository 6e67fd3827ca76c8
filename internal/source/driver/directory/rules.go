package directory

import "fmt"

// A snapshot's gaps and ways depend on the release and the config. A site may make no other for a long
// time, so the driver adopts the last one again if it was adopted under other rules.

// UseExclusions takes source.exclude_nested, before the first Take.
func (d *Driver) UseExclusions(patterns []string) {
	d.rules = fmt.Sprintf("%t %q", d.config.IgnoreFolderMode, patterns)
}

// Outdated implements driver.Repeater.
func (d *Driver) Outdated() bool {
	h := d.state.get().newestHold()
	return !d.rulesTried && h.Ready && h.Rules != d.rules && d.check(&h) == nil
}
