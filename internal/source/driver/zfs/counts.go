package zfs

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// The work that scans and diffs do.
const (
	filesRead = iota
	namesListed
	sends
	streamBytes
)

var metrics = [...]prometheus.Counter{
	filesRead:   counter("files_read", "Files whose attributes were read from a snapshot."),
	namesListed: counter("names_listed", "Directory entries read from a snapshot."),
	sends:       counter("sends", "Send streams started, to learn which files were written."),
	streamBytes: counter("send_bytes", "Bytes read from those streams."),
}

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: "farsnap_zfs_" + name + "_total", Help: help})
}

type counts [len(metrics)]atomic.Int64

func (c *counts) add(kind, n int) {
	c[kind].Add(int64(n))
	metrics[kind].Add(float64(n))
}
