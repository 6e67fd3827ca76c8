package zfs_test

import (
	"flag"
	"fmt"
	"testing"

	"farsnap/internal/base/config"
	"farsnap/internal/lab"
	"farsnap/internal/lab/reusetest"
	"farsnap/internal/source/driver/zfs"
)

var reuseSeed = flag.Uint64("reuse-seed", 1, "of the histories of reused blocks and holes")

func TestReusedBlocksAndHolesAreTheSourcesBytes(t *testing.T) {
	for _, cramped := range []bool{false, true} {
		t.Run(fmt.Sprint("cramped=", cramped), func(t *testing.T) {
			dataset, live := zfs.NewDataset(t, "")
			subject := reusetest.Subject{Lab: lab.Options{ZFS: &config.ZFS{Dataset: dataset}, Program: "/bin/farsnap"}, Live: live}
			reusetest.Run(t, subject, reusetest.History{Seed: *reuseSeed, Rounds: 8, Cramped: cramped})
		})
	}
}
