package quorum

import (
	"strings"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// maxCounts bounds the prefixes whose counts a member keeps up.
const maxCounts = 1 << 16

// Count counts the keys under a prefix that ends with a slash, at the transaction's revision or a later
// one. The commit is not conditional on it. Only the first count of a prefix visits the keys.
func (tx *Tx) Count(prefix string) (keys int) {
	known := false
	if tx.withLog(func(l *changeLog) { keys, known = l.counts[prefix] }); known {
		return keys
	}
	tx.e.counting.Lock() // A visit keeps etcd from applying, so a burst's transactions share the first.
	defer tx.e.counting.Unlock()
	if tx.withLog(func(l *changeLog) { keys, known = l.counts[prefix] }); known {
		return keys
	}
	keys = tx.scan(prefix, prefix+"\xff", mvcc.RangeOptions{CountOnly: true}).Count
	tx.withLog(func(l *changeLog) {
		if tx.err != nil || l.from > tx.revision || !strings.HasSuffix(prefix, "/") {
			return
		}
		for _, c := range l.afterLocked(tx.revision) {
			if strings.HasPrefix(c.key, prefix) {
				keys += c.added
			}
		}
		if len(l.counts) == maxCounts {
			clear(l.counts)
		}
		l.counts[prefix] = keys
	})
	return keys
}

// countLocked keeps up the counts of the prefixes of a key.
func (l *changeLog) countLocked(c change) {
	for i := 0; c.added != 0 && i < len(c.key); i++ {
		if c.key[i] != '/' {
			continue
		}
		if keys, kept := l.counts[c.key[:i+1]]; kept {
			l.counts[c.key[:i+1]] = keys + c.added
		}
	}
}
