package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"farsnap/internal/base/durable"
	"farsnap/internal/rpc/pb"
	"farsnap/internal/worker/local"
)

const (
	recordFormat = 4
	recordSuffix = ".json"
)

// record is what the next agent needs to know of a view. It lies beside the master
// mount, whose name is the view's id.
type record struct {
	Pin   *pb.Pin          `json:"pin"`
	Root  *pb.EntryReply   `json:"root"`
	Ways  []*pb.EntryReply `json:"ways,omitempty"` // to the scratch directories, and to the places of results
	Made  madeDirs         `json:"made,omitzero"`
	Guard *guard           `json:"guard,omitempty"`
	// AboveChecked says that a missing Guard isn't needed.
	AboveChecked bool          `json:"above_checked,omitzero"`
	LookAhead    bool          `json:"look_ahead"`
	ReadTimeout  time.Duration `json:"read_timeout_nanos"`
	Socket       string        `json:"socket,omitzero"` // at which its jobs ask whether their reads have failed
	Wrong        *pb.Omission  `json:"wrong,omitzero"`  // as Lease.Wrong, since the destination may be away after a restart
	Uses         []*use        `json:"uses"`
	Failed       failedReads   `json:"failed,omitzero"`
}

// loadRecords returns the records in dir by id. A master mount without one, which
// a crash can leave, is listed as nil.
func loadRecords(dir string) (map[string]*record, error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	records := map[string]*record{}
	for _, file := range files {
		id, isRecord := strings.CutSuffix(file.Name(), recordSuffix)
		if !isRecord && !file.IsDir() {
			continue
		}
		r := &record{}
		if err := durable.LoadSince(filepath.Join(dir, id+recordSuffix), 1, recordFormat, r); errors.Is(err, fs.ErrNotExist) {
			r = nil
		} else if err != nil {
			return nil, err
		}
		records[id] = r
	}
	return records, nil
}

// checkSocket fails if a job of the view still runs, and would ask at another socket.
func (r *record) checkSocket(socket string) error {
	runs := func(u *use) bool {
		p, err := local.FindProcess(u.Process.PID)
		return err == nil && p == u.Process
	}
	if r.Socket != "" && r.Socket != socket && slices.ContainsFunc(r.Uses, runs) {
		return fmt.Errorf("agent.socket was %q, where running jobs ask whether their reads have failed; put that back until they have ended", r.Socket)
	}
	return nil
}

var halfWritten = regexp.MustCompile(`^\..+\.(json|walks)\d+$`)

// removeHalfWritten removes the temporary files of durable.Save that a killed agent has left.
// A failure costs only their space.
func removeHalfWritten(dirs ...string) {
	for _, dir := range dirs {
		files, _ := os.ReadDir(dir)
		for _, file := range files {
			if halfWritten.MatchString(file.Name()) && file.Type().IsRegular() {
				_ = os.Remove(filepath.Join(dir, file.Name()))
			}
		}
	}
}

// save writes the record of a view as it is now, unless the view has ended.
func (a *agent) save(m *mounted) error {
	m.saving.Lock()
	defer m.saving.Unlock()
	a.mu.Lock()
	live := a.views[m.id] != nil
	text, err := json.Marshal(&m.record)
	a.mu.Unlock()
	if !live {
		return errViewEnded
	} else if err != nil {
		return err
	}
	return durable.Save(m.master+recordSuffix, recordFormat, json.RawMessage(text))
}
