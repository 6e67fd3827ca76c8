package doctor

import (
	"farsnap/internal/base/config"
	"farsnap/internal/node"
	"farsnap/internal/source/publish"
	"farsnap/internal/store"
)

// rechecks announces the work that the daemons do once after an upgrade.
func (r *Report) rechecks(cfg *config.Config) {
	const check = "upgrade"
	if cfg.Source != nil && publish.RecheckIsDue(cfg.Source) {
		r.add(check, Warning, "let the source of this release take snapshots until `farsnap status` no longer says that it is rechecking",
			"the attributes that an earlier release recorded have yet to be rechecked, which makes the next snapshots slower")
	}
	if cfg.Node != nil && cfg.Node.Store != nil && store.RecheckIsDue(cfg.Node) {
		r.add(check, Warning, "run this release with the link up until `farsnap status` no longer shows the store as rechecking; source.read_rate caps the reading",
			"the blocks that an earlier release stored have yet to be rechecked, for which the source reads each of them")
	}
	if cfg.Node != nil && node.HasOldTrees(cfg.Node) {
		r.add(check, Warning, "if both sites have lost their catalogs, let the earlier release recover the pins first; otherwise upgrade, and the store deletes the trees once the source has its own copy",
			"this store keeps the pinned trees for the source, and this release can't give them back")
	}
}
