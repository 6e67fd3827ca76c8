package synthetic

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	trafficFile = "shared-reads"
	// trafficLine has a fixed length, so that each one replaces the last.
	trafficLine = "format 1 bytes %19d distinct %19d\n"
	// maxTracked bounds the reads that are remembered: about 40 whole shared sets.
	maxTracked = 1 << 21
	// So many reads are shown at once, and so many more in each second. The rest are shown within showDelay,
	// since a write for each would have all of the source's readers wait in one line.
	promptReads, promptRate, showDelay = 10_000, 1000, 10 * time.Millisecond
)

// Traffic is how much of the shared set a source has read since it started. The
// source keeps no contents, so it is also what it has sent or referred to, before compression.
type Traffic struct {
	Bytes    int64
	Distinct int64 // without reads that repeated an earlier one
}

// ReadTraffic returns the traffic of the driver that runs on stateDir.
func ReadTraffic(stateDir string) (t Traffic, err error) {
	path := filepath.Join(stateDir, trafficFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return t, err
	}
	if _, err := fmt.Sscanf(string(text), trafficLine, &t.Bytes, &t.Distinct); err != nil {
		return t, fmt.Errorf("%s: %w", path, err)
	}
	return t, nil
}

// meter counts Traffic, and shows it to other processes in a file.
type meter struct {
	mu   sync.Mutex
	file *os.File
	seen map[uint64]struct{}
	Traffic
	prompt *rate.Limiter
	behind bool
}

func (m *meter) open(stateDir string) (err error) {
	m.seen, m.prompt = map[uint64]struct{}{}, rate.NewLimiter(promptRate, promptReads)
	if m.file, err = os.Create(filepath.Join(stateDir, trafficFile)); err != nil {
		return err
	}
	return m.show()
}

func (m *meter) count(file *Entry, offset int64, n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Bytes += int64(n)
	read := hash(file.key+uint64(file.Ino), offset)
	if _, seen := m.seen[read]; !seen {
		if len(m.seen) == maxTracked {
			clear(m.seen)
		}
		m.seen[read] = struct{}{}
		m.Distinct += int64(n)
	}
	if m.prompt.Allow() {
		_ = m.show() // A read doesn't fail for want of a statistic.
	} else if !m.behind {
		m.behind = true
		time.AfterFunc(showDelay, m.catchUp)
	}
}

func (m *meter) catchUp() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.behind = false
	_ = m.show()
}

func (m *meter) show() error {
	_, err := m.file.WriteAt(fmt.Appendf(nil, trafficLine, m.Bytes, m.Distinct), 0)
	return err
}
