// Package trouble remembers which of a daemon's recurring tasks are failing, so
// that a failure is logged once and stays in the status until it is over.
package trouble

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	"farsnap/internal/base/printable"
	"farsnap/internal/rpc/pb"
)

// Log is safe for concurrent use. The zero value has no failures.
type Log struct {
	mu     sync.Mutex
	failed map[string]*pb.Problem
}

// Note records how a task went. Its name completes the words "can't ...".
func (l *Log) Note(task, remedy string, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, failing := l.failed[task]
	if err == nil {
		if failing {
			slog.Info("trouble is over", "task", task)
		}
		delete(l.failed, task)
		return
	}
	if !failing {
		slog.Warn("can't "+task, "error", err, "remedy", remedy)
	}
	if l.failed == nil {
		l.failed = map[string]*pb.Problem{}
	}
	// An error may have a file's name in it, and a report that isn't UTF-8 can't be sent.
	l.failed[task] = &pb.Problem{What: printable.Line(fmt.Sprintf("can't %s: %s", task, status.Convert(err).Message())), Remedy: remedy}
}

// List returns the failures, in the order of their tasks' names.
func (l *Log) List() []*pb.Problem {
	l.mu.Lock()
	defer l.mu.Unlock()
	var problems []*pb.Problem
	for _, task := range slices.Sorted(maps.Keys(l.failed)) {
		problems = append(problems, l.failed[task])
	}
	return problems
}

// NoteIfSlow shows a problem once a task has waited that long for its disk, until done is called.
func (l *Log) NoteIfSlow(task, remedy string, patience time.Duration) (done func()) {
	noted := make(chan struct{})
	timer := time.AfterFunc(patience, func() {
		l.Note(task, remedy, fmt.Errorf("its disk has taken over %s", patience))
		close(noted)
	})
	return func() {
		if !timer.Stop() {
			<-noted
			l.Note(task, remedy, nil)
		}
	}
}
