package agent

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"farsnap/internal/base/monitor"
	"farsnap/internal/model/tree"
)

// looksPath is like cachedPath, for the names that a view has shown.
func looksPath(view string) string { return "/run/farsnap-" + view + ".looks1" }

// followWrong acts on each word that a view's snapshot lacks changes. Its jobs run on, since most
// never touch those files. But none succeeds if the view has shown one already.
func (a *agent) followWrong(m *mounted) {
	live := m.fs.Live()
	for told := 0; ; {
		select {
		case <-live.Done():
			return
		case <-m.lease.MoreWrong():
		}
		misled := m.lease.Wrong().Misled
		a.noteWrong(m, misled > told)
		for !m.fs.Serving() || m.expireWrong() != nil || a.layers.ForgetNames(m.id) != nil {
			if !monitor.Sleep(live, time.Second) {
				return
			}
		}
		a.noteWrong(m, misled > told) // Others may have joined while the kernel had the files.
		told = misled
	}
}

func (a *agent) noteWrong(m *mounted, misled bool) {
	a.mu.Lock()
	m.Wrong = m.lease.Wrong().Omission
	for _, u := range m.Uses {
		if misled {
			u.Misled = m.lease.Misled().Error()
			u.tell()
		}
	}
	a.mu.Unlock()
	if err := a.save(m); err != nil && !errors.Is(err, errViewEnded) {
		slog.Warn("can't record that a job's snapshot is wrong", "error", err)
	}
}

func (m *mounted) expireWrong() error {
	wrong := m.lease.Wrong().Omission
	for _, n := range wrong.Names {
		if m.fs.Expire(tree.Ino(n.Parent)); n.Ino == 0 {
			m.fs.ExpireAbsence(n.Link())
		} else {
			m.fs.Expire(tree.Ino(n.Ino))
		}
	}
	if !wrong.Whole {
		return nil
	}
	top := m.view.Root().Ino
	m.fs.Expire(top)
	return m.view.Walk(m.fs.Live(), top, func(_ []byte, e *tree.Entry) (bool, error) {
		m.fs.Expire(e.Ino)
		return false, nil
	})
}

// wrongWarning is empty unless the view's snapshot is known to lack changes.
func (m *mounted) wrongWarning() string {
	if m.lease.Wrong() == nil {
		return ""
	}
	return fmt.Sprintf("snapshot %d lacks changes that were made at the source, so those files give errors", m.Pin.Snapshot.GetNumber())
}
