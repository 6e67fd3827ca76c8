package doctor

import (
	"time"

	"golang.org/x/sys/unix"

	"farsnap/internal/base/config"
	"farsnap/internal/store/disk"
)

// diskPatience is how long a store's disks get to answer.
const diskPatience = 10 * time.Second

// disks looks at all of node.store.dirs at once, since some may hang.
func (r *Report) disks(n *config.Node) {
	const check, key, remedy = "directory", "node.store.dirs", "mount the disk, or replace it; a running store takes it in by itself"
	type look struct {
		Report
		device uint64
	}
	looks := make([]chan look, len(n.Store.Dirs))
	for i, dir := range n.Store.Dirs {
		looks[i] = make(chan look, 1)
		go func() {
			var l look
			var stat unix.Stat_t
			if err := disk.CheckDir(n.Dir, dir); err != nil {
				l.add(check, Failure, remedy, "%s: %s: %v", key, dir, err)
			} else {
				l.directory(key, dir, n.Store.Capacity/config.Size(len(looks)))
				if existing, _, _ := diskOf(dir); unix.Stat(existing, &stat) == nil {
					l.device = stat.Dev
				}
			}
			looks[i] <- l
		}()
	}
	byDevice, deadline := map[uint64]string{}, time.Now().Add(diskPatience)
	for i, dir := range n.Store.Dirs {
		select {
		case l := <-looks[i]:
			r.Findings, r.Failures = append(r.Findings, l.Findings...), r.Failures+l.Failures
			if other, shared := byDevice[l.device]; shared && l.device != 0 {
				r.add(check, Warning, "mount a disk at each of them", "%s: %s is on the same file system as %s", key, dir, other)
			} else {
				byDevice[l.device] = dir
			}
		case <-time.After(max(time.Until(deadline), time.Second)):
			r.add(check, Failure, remedy, "%s: %s doesn't answer", key, dir)
		}
	}
	if err := disk.CheckNoneLeftOut(n.Dir, n.Store.Dirs); err != nil {
		r.add(check, Failure, "do that before you start the store", "%v", err)
	}
}
