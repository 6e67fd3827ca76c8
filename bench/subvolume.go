package main

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"farsnap/internal/lab"
)

// subvolume ships the history on a btrfs image to one catalog node. The source
// follows the image's snapshots, which it is shown one by one, so an image can be
// used again. No block is cached before the source has read it.
func subvolume(r *run, files string) {
	path, top := cmp.Or(*image, r.path("image")), r.newDir()
	var device string
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		device = r.makeImage(path, int(must(lab.ParseCount(files))))
	} else {
		device = r.attach(path)
	}
	r.output("mount", "-o", "noatime", device, top)
	r.laterRun("umount", "--lazy", top)
	shown := r.newDir()
	show := func(name string) { check(os.Symlink(filepath.Join(top, "made", name), filepath.Join(shown, name))) }

	show("seed")
	var s *site
	up := seconds(func() { s = r.up("btrfs:"+filepath.Join(top, "live"), "--follow="+shown+"/*", "--catalogs=1") })
	s.reportSeed(up)
	for _, step := range imageSteps {
		show(step.name)
		s.reportStep(step.name, func() { s.atSource("snapshot", "--wait") })
		fold := s.sourceReport().GetLastFold()
		r.report(step.name+"_fold_seconds", fold.GetFoldSeconds())
		r.report(step.name+"_inodes", float64(fold.GetFiles()))
		const sample = "project-0"
		expect(maps.Equal(sizes(filepath.Join(s.mount(), sample)), sizes(filepath.Join(shown, step.name, sample))), "the copy differs after %s", step.name)
	}
	s.reportMemory()
}
