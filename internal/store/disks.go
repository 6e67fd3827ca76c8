package store

import (
	"strings"

	"farsnap/internal/rpc/pb"
	"farsnap/internal/store/disk"
)

const diskFailed = "failed"

func diskName(d disk.Part) string { return strings.TrimSuffix("its disk "+d.Dir, " ") }

// lagRemedy gives up no evacuated data, of which this may be the only copy.
func lagRemedy(d disk.Part) string {
	replace := "replace the disk with an empty one"
	if d.Evacuated > 0 {
		replace = "copy the disk's files to another, mount that in its place,"
	}
	return "take other load off that disk and its machine; or stop the store, " + replace + " and start it. The store takes a disk back once it keeps up"
}

// reportDisks adds each disk's state and problems.
func (s *Store) reportDisks(report *pb.StoreReport, problem func(remedy, format string, args ...any)) {
	for _, d := range s.disk.Parts() {
		state, name := "serving", diskName(d)
		switch {
		case d.Out != nil:
			state = diskFailed
			problem("mend it, or mount an empty disk there, which the store takes in by itself; its other disks stand in meanwhile", "goes on without %s: %v", name, d.Out)
		case d.Failure != nil:
			state = "read-only"
			problem("free space on its file system, or replace the disk", "can't use %s: %v", name, d.Failure)
		case d.Lag != nil:
			state = "slow"
			problem(lagRemedy(d), "sends new blocks round %s, which lags the others: %v", name, d.Lag)
		case d.Indexing:
			state = "indexing"
		}
		if d.ReadFailure != nil {
			problem("mend or replace its disk; reads of what only that disk has wait meanwhile", "can't read from %s: %v", name, d.ReadFailure)
		}
		if d.Out == nil && d.Evicted > 0 && d.Usable < d.Capacity/2 {
			problem("free space on its file system, or lower node.store.capacity", "evicts at under half of its capacity, since the file system of %s has no more room", name)
		}
		if d.Unverified {
			problem("run `farsnap verify`, and replace the disk if this recurs", "has found damage on %s %d times since it started", name, d.Damaged)
		}
		if d.Dir != "" {
			report.Disks = append(report.Disks, &pb.DiskReport{Dir: []byte(d.Dir), State: state, UsedBytes: d.Used, CapacityBytes: d.Capacity})
		}
	}
}
