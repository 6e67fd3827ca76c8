package quorum

import "sync"

const maxCounts = 1024

// counts has the last count under each prefix. A count visits every key, and keeps etcd from applying
// meanwhile. If each transaction of a burst made its own, they could all run out of time together.
type counts struct {
	sync.Mutex
	last map[string]count
}

type count struct {
	keys     int
	revision int64
}

// Count counts the keys under a prefix, at the transaction's revision or a later one. The commit is not conditional on it.
func (tx *Tx) Count(prefix string) int {
	c := &tx.e.counts
	c.Lock()
	defer c.Unlock()
	if last, known := c.last[prefix]; known && last.revision >= tx.revision {
		return last.keys
	}
	newest := &Tx{e: tx.e, revision: tx.e.KV().Rev()} // This serves all that are waiting.
	keys := newest.scan(prefix, prefix+"\xff", true).Count
	if newest.err != nil {
		tx.fail(newest.err)
		return 0
	}
	if c.last == nil || len(c.last) == maxCounts {
		c.last = map[string]count{}
	}
	c.last[prefix] = count{keys, newest.revision}
	return keys
}
