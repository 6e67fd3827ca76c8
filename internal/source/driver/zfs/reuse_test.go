package zfs_test

import (
	"flag"
	"fmt"
	"testing"

	"golang.org/x/sys/unix"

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
			// The truth is the live files, and a ZFS snapshot lacks what is written through a mapping until writeback.
			subject.Publish = unix.Sync
			reusetest.Run(t, subject, reusetest.History{Seed: *reuseSeed, Rounds: 8, Cramped: cramped})
		})
	}
}
