package source_test

import (
	"bytes"
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"farsnap/internal/lab"
)

// Files of one size are spread over the machines by their load, so most copies go to another than the first.
func TestACopyThatAnotherMachineServesDoesNotCross(t *testing.T) {
	t.Parallel()
	const size = 16 << 20
	c := newTeam(t, 2)
	c.shell(fmt.Sprintf("mkdir data/set && head -c %d /dev/urandom | split -d -a 4 -b 16K - data/set/ && cp -a data/set data/copy", size))
	c.publish("2")
	c.Run(lab.Source, "snapshot", "--wait")
	c.awaitMachines(lab.Source, 3, 2)
	c.Run(lab.Source, "limit", "--read", "16 MB/s") // so that requests queue
	view := c.view("job")
	read := func(dir string) int64 {
		return c.Moved(func() {
			var reads sync.WaitGroup
			for i := range size >> 14 {
				reads.Go(func() {
					want, _ := os.ReadFile(fmt.Sprintf("%s/data/set/%04d", c.dir, i))
					got, err := view.ReadFile(fmt.Sprintf("%s/%04d", dir, i))
					assert.True(t, err == nil && bytes.Equal(want, got), "file %d: %v", i, err)
				})
			}
			reads.Wait()
		})
	}
	assert.Greater(t, read("set"), int64(size))
	c.awaitMachines("reader-0", 3, 2)
	assert.Less(t, read("copy"), int64(size/4))
}
