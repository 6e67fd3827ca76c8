package workload

import (
	"slices"
	"strings"

	"farsnap/internal/lab/synthetic"
)

// ofLargestPackage keeps the reads in one package. Those are as dense as the whole set's, where
// the first tenth of all reads would be too scattered for look-ahead.
func ofLargestPackage(reads []synthetic.SharedRead) []synthetic.SharedRead {
	packageOf := func(r synthetic.SharedRead) string {
		_, below, _ := strings.Cut(r.Path, "/site-packages/")
		name, _, _ := strings.Cut(below, "/")
		return name
	}
	sizes, largest := map[string]int{}, ""
	for _, r := range reads {
		name := packageOf(r)
		if sizes[name]++; sizes[name] > sizes[largest] {
			largest = name
		}
	}
	return slices.DeleteFunc(reads, func(r synthetic.SharedRead) bool { return packageOf(r) != largest })
}
