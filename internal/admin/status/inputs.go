package status

import (
	"fmt"
	"strings"
	"time"

	"farsnap/internal/base/config"
	"farsnap/internal/rpc/pb"
)

// Input is what some queued Slurm jobs have named with --farsnap-warm.
type Input struct {
	Cluster   string   `json:"cluster"`
	Jobs      []uint64 `json:"jobs"` // the first ten
	User      string   `json:"user"`
	State     string   `json:"state"`      // counting, queued, fetching, kept, unfit or failing
	ColdBytes int64    `json:"cold_bytes"` // when it was counted; -1 unless the reader is root or its user
	Percent   int32    `json:"percent"`    // of those that have been fetched
	// ReadySeconds is from now, at the queue's recent rate. It is 0 while that has none.
	ReadySeconds float64 `json:"ready_in_seconds"`
}

// addInputs takes the nodes in the order of their authority, since a deposed leader may still have a queue.
func (r *Report) addInputs(nodes []*pb.ReplicaReport) {
	for _, node := range nodes {
		for _, in := range node.Inputs {
			state := strings.ToLower(strings.TrimPrefix(in.State.String(), "RULE_STATE_"))
			if in.State == pb.RuleState_RULE_STATE_FETCHING && in.Ahead > 0 {
				state = "queued"
			}
			r.Inputs = append(r.Inputs, Input{in.Cluster, in.Input.GetJobs(), in.User, state, in.ColdBytes, in.Percent, in.Seconds})
		}
		if len(r.Inputs) > 0 {
			return
		}
	}
}

func (r *Report) inputsTable(maxRows int) Table {
	t := Table{Title: "Inputs of queued jobs", limit: maxRows, Columns: []string{"Queued job", "User", "Inputs", "Fetched", "Ready in"}}
	for _, in := range r.Inputs {
		fetched, ready := fmt.Sprintf("%d%%", in.Percent), "-"
		if in.ColdBytes > 0 {
			fetched += " of " + size(in.ColdBytes)
		}
		if in.ReadySeconds > 0 {
			ready = config.Duration(min(in.ReadySeconds, 1e9) * float64(time.Second)).Rough()
		}
		t.add(in.Cluster+" "+strings.Trim(fmt.Sprint(in.Jobs), "[]"), quoted(in.User), in.State, fetched, ready)
	}
	return t
}
