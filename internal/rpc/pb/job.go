package pb

import (
	"fmt"
	"strconv"
	"strings"
)

// JobOf returns what stands for a scheduler's job at the destination: the name of its own
// pin, and when it was submitted, unless that is 0. Job ids come round again.
func JobOf(own string, submission uint64) string {
	if submission == 0 {
		return own
	}
	return fmt.Sprintf("%s+%d", own, submission)
}

// SplitJob undoes JobOf.
func SplitJob(job string) (own string, submission uint64) {
	if i := strings.LastIndexByte(job, '+'); i >= 0 {
		if submission, err := strconv.ParseUint(job[i+1:], 10, 64); err == nil {
			return job[:i], submission
		}
	}
	return job, 0
}
