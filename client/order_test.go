package client_test

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"farsnap/client"
)

func TestAnOrderIsFetchedBeforeItIsRead(t *testing.T) {
	fsys, truth := up(t, 250_000).open(client.Options{})
	var names []string
	var bytes int64
	reads := truth.SharedReads()[:100]
	for _, read := range reads {
		names, bytes = append(names, read.Path, read.Missing), bytes+read.File.Size
	}
	require.ErrorIs(t, fsys.Order(names[1:]), fs.ErrNotExist)
	require.ErrorIs(t, fsys.Order([]string{"."}), fs.ErrInvalid)
	require.NoError(t, fsys.Order(names))
	require.Eventually(t, func() bool { return fsys.Stats().Prefetch.Order.FetchedBytes == bytes }, time.Minute, time.Millisecond)
	readShared(t, fsys, truth, len(reads))
	stats := fsys.Stats()
	assert.Zero(t, stats.StoreWaits)
	assert.Equal(t, bytes, stats.Prefetch.Order.ReadBytes)
}
