package joblist

import (
	"farsnap/internal/base/printable"
	"farsnap/internal/rpc/pb"
)

// Quote names the first few jobs, for a message, and counts the rest.
func Quote(pins []*pb.Claim) string {
	var jobs []string
	unnamed := 0
	for _, pin := range pins {
		if unnamed += int(pin.Unnamed); pin.Unnamed == 0 {
			jobs = append(jobs, pin.Job)
		}
	}
	return printable.FewOf(jobs, len(jobs)+unnamed)
}
